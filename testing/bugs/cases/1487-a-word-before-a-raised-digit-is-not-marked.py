"""A web page has "section 1988" twice, once before a raised mark, and is opened from a search. control: it has no mark."""

from harness.browser import in_page
from harness.local import PILOT, Up
from harness.scene import CONTROL, text_of, verdict

MARK = "" if CONTROL else "<sup>2</sup>"
library = Up(*PILOT)
library.writer.store(
    "fees.html", f"<!DOCTYPE html><p>Fees are due under section 1988{MARK} here. See section 1988 too."
)
library.admin.must("index")
[count] = in_page(
    text_of("library/page.url"),
    """
await sees(page, "#count", "in the library");
await fill(page, "#query", '"section 1988"');
await click(page, "Search the text");
await sees(page, "#count", "in the text of");
await page.click('[role=option][title="fees.html"]');
await sees(page, "#find-count", " of ");
console.log(JSON.stringify(await texts(page, "#find-count")));""",
)
verdict(count == "1 of 2", "1 of 2", count)
