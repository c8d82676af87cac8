"""A page has two altered quotations with “[a]”, and a line begins with the second. control: that line breaks a word later."""

from harness.browser import in_page
from harness.local import PILOT, Up
from harness.scene import CONTROL, text_of, verdict

BREAK = " [a]\n" if CONTROL else "\n[a] "
NAME = "ruling.txt"
FILE = (
    "We have said that “[a] landlord must repair.” The duty arises\n"
    f"“whenever{BREAK}tenant gives notice,” and it is not\n\fwaived by the lease.\n"
)

library = Up(*PILOT)
library.writer.store(NAME, FILE)
quoted = in_page(
    text_of("library/page.url"),
    """
const { open, quoter, select } = await import(`${process.env.REPO}/testing/browser/support/browser.js`);
await open(page, "ruling");
await sees(page, ".sheet", "lease");
const press = await quoter(page);
await select(page, ".sheet", "The duty", "lease");
console.log(JSON.stringify(await press()));""",
)
verdict("it is not waived" in quoted, "all the selected words", quoted)
