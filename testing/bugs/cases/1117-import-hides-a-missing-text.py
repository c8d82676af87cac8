"""A long PDF is uploaded while another document has the name NAME.txt, so its text is not stored. docs/uploading.md:
an upload names "a long PDF that is stored without its text". `put` does. `import` and Python must too. With
`control` both uploads are made with `put`."""

import subprocess

from harness.documents import long_pdf
from harness.local import PILOT, Up
from harness.scene import CONTROL, PYTHON, need, verdict, write

PUT = """
from lanternfold import Client
with Client("library/writer.toml", "state-python") as library:
    print(library.put("deed.pdf", open("deed.pdf", "rb").read()).cautions)
"""


library = Up(*PILOT)
for name in ("lease", "deed"):
    write(f"notes/{name}.pdf.txt", "a clerk's note")
library.writer.must("put", "notes")
write("leases/lease.pdf", long_pdf())
write("deed.pdf", long_pdf())
said = {"import": library.writer("put" if CONTROL else "import", "leases")[2]}
if CONTROL:
    said["Python"] = library.writer("put", "deed.pdf")[2]
else:
    said["Python"] = subprocess.check_output([PYTHON, "-c", PUT], text=True).strip()
need({"lease.pdf", "deed.pdf"} <= set(library.names()), "the PDFs were not stored")
silent = {way: words for way, words in said.items() if "text" not in words}
verdict(not silent, "a caution that the text was not stored", f"only {silent}" if silent else "that")
