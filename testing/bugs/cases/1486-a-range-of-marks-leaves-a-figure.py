"""A web page has the raised marks 8-10, and a raised fraction. control: one mark, and no fraction."""

from harness.browser import in_page
from harness.local import PILOT, Up
from harness.scene import CONTROL, text_of, verdict

MARKS, PART = ("8", "") if CONTROL else ("8-10", "<sup>3/4</sup>")
NAME = "ruling.html"
FILE = f"<!DOCTYPE html><p>The rent rose by $40.<sup>{MARKS}</sup> Interest is 7{PART} percent."

library = Up(*PILOT)
library.writer.store(NAME, FILE)
quoted = in_page(
    text_of("library/page.url"),
    """
const { open, quoter, select } = await import(`${process.env.REPO}/testing/browser/support/browser.js`);
await open(page, "ruling");
await sees(page, ".sheet", "percent");
const press = await quoter(page);
await select(page, ".sheet", "The rent", "percent");
console.log(JSON.stringify(await press()));""",
)
verdict("$40.-10" not in quoted and "7³/4" not in quoted, "no figure that the page lacks", quoted)
