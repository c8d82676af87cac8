"""A web page has a whole remark raised, with a citation in it. A search for that citation must find it. control: it is not raised."""

from harness.clients import names, search
from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict

tag = "small" if CONTROL else "sup"
library = Up(*PILOT)
library.writer.store("memo.html", f"<html><body><p>The rule is void.<{tag}>See 347 U.S. 483 (1954).</{tag}></p>")
library.admin.must("index")
found = names(search(library.reader, "--text", "347 U.S. 483"))
verdict(found == ["memo.html"], "memo.html", found)
