"""A ruling of 2012 is not indexed yet, and another is a scan. A search of the text with Year set to 2012 finds nothing, and must
say that those two were not searched. control: Year is left empty."""

from harness.browser import in_page
from harness.clients import store
from harness.documents import scan
from harness.local import Up
from harness.scene import CONTROL, text_of, verdict, write

library = Up()
store(library.writer, [{"name": "old.txt", "date": "2012"}])
write("list.csv", "name,date\nscan.pdf,2012\n")
library.writer.must("put", write("scan.pdf", scan("The lease is void.")), "--details", "list.csv")
library.admin.must("index")
store(library.writer, [{"name": "new.txt", "date": "2012", "text": "The eviction was retaliatory."}])
said = in_page(
    text_of("library/page.url"),
    f'await fill(page, "#years", "{"" if CONTROL else 2012}");'
    + """await fill(page, "#query", "retaliatory");
await sees(page, "#count", "Nothing matches");
await page.click("#in-text");
await sees(page, "#count", "Not searched in full").catch(() => {});
console.log(JSON.stringify((await texts(page, "#count"))[0]));""",
)
verdict("Not searched until" in said and "Not searched in full" in said, "both warnings", said)
