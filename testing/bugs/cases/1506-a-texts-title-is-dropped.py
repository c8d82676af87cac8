"""A Node job gives a PDF's text a title, with `onlyIfSame`. It must have it afterwards, or be refused. control: an ordinary document."""

from harness.clients import in_node
from harness.documents import long_pdf
from harness.local import Up
from harness.scene import CONTROL, text_of, verdict, write

library, name = Up(), "note.txt" if CONTROL else "brief.pdf.txt"
library.writer.must("put", write("brief.pdf", long_pdf()), write("note.txt", "A note."))
write("saved", library.get(name))
said = in_node(
    library.writer,
    """const bytes = (await import("node:fs")).readFileSync("saved");
console.log(JSON.stringify(await reader.put(words[0], bytes, { onlyIfSame: true, details: { title: "Ash v. Elm" } }).catch(() => "refused")));""",
    name,
)
library.admin.must("export", "all")
listed = text_of("all/index.jsonl")
verdict(said == "refused" or "Ash v. Elm" in listed, "the title, or a refusal", (said, listed))
