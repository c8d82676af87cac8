"""The files of this kind in ../files/cases.tsv."""

from harness.files import try_files

try_files("falsely-struck")
