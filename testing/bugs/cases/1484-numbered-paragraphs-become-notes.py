"""A ruling numbers its paragraphs in brackets, and its heading has a footnote's mark, [1]. control: it does not."""

from harness.browser import in_page
from harness.local import PILOT, Up
from harness.scene import CONTROL, text_of, verdict

NAME = "ruling.html"
FILE = (
    f"<!DOCTYPE html><p>Reasons for decision{'' if CONTROL else '[1]'}<p>[1] This is an appeal.<p>[2] The facts are short."
    "<p>[3] We hold that the eviction was void.<p>[4] Costs follow.<hr><p>[1] Names have been changed."
)

library = Up(*PILOT)
library.writer.store(NAME, FILE)
quoted = in_page(
    text_of("library/page.url"),
    """
const { open, quoter, select } = await import(`${process.env.REPO}/testing/browser/support/browser.js`);
await open(page, "ruling");
await sees(page, ".sheet", "void");
const press = await quoter(page);
await select(page, ".sheet", "We hold", "void");
console.log(JSON.stringify(await press()));""",
)
verdict(" n." not in quoted and "footnote" not in quoted, "the holding is cited as the body", quoted)
