"""A large library has a PDF of 5 MB with an earlier program's text, which has words that this one leaves out. The clerk puts its
folder again, or with `import` imports that. control: she names the file instead."""

from harness.clients import in_node
from harness.documents import pdf, typed
from harness.local import Up
from harness.scene import CONTROL, need, sys, verdict, write

library = Up("--large-from", 0)
path = write("scans/record.pdf", pdf([typed("The tenant lives here.", ballast=5_000_000)]))
source = """const bytes = (await import("node:fs")).readFileSync(words[0]);
console.log((await reader.put("record.pdf", bytes, { text: async () => "The tenant Okafor lives here." })).snapshot);"""
in_node(library.writer, source, path)
need(b"Okafor" in library.get("record.pdf.txt"), "the old text lacks the name")
said = library.writer.must("import" if "import" in sys.argv else "put", path if CONTROL else "scans")
text = library.get("record.pdf.txt")
verdict(b"Okafor" not in text, "a text without the name", (said, text))
