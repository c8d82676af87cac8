"""Tesseract's language files lie where TESSDATA_PREFIX says, as its manual allows. It works in the shell that starts
`index`. The scan must be read, or `index` must say that Tesseract failed. With `control`, the files are in the usual
place."""

import os
import shutil

from harness.clients import finds
from harness.documents import scan
from harness.local import Up
from harness.programs import must, run
from harness.scene import CONTROL, WORK, no_scene, verdict, write

library = Up()
must(library.writer("put", write("scan.pdf", scan("The landlord changed the locks without notice."))))

usual = must(run("--list-langs", program="tesseract")).out.split('"')[1]
if not CONTROL:
    os.environ["TESSDATA_PREFIX"] = shutil.copytree(usual, WORK + "/tessdata")
    must(run("-t", "tmpfs", "empty", usual, program="mount"))
must(run("-r", 150, "-singlefile", "scan.pdf", "page", program="pdftoppm"))
"landlord" in must(run("page.ppm", "stdout", program="tesseract")).out or no_scene("Tesseract does not work here")

done = library.admin("index")
found = finds(library.reader, "landlord", "scan.pdf")
verdict(
    found or "tesseract" in (done.out + done.err).lower(),
    "the scan is found, or Tesseract's failure is named",
    f"found: {found}; index gave {done}",
)
