"""A word processor's file has three footnotes, 85 m² and 10³. control: it has one footnote."""

from harness.browser import in_page
from harness.local import PILOT, Up
from harness.scene import CONTROL, text_of, verdict

NOTE = r"{\super\chftn}{\footnote{\super\chftn} See the report.}"
CALLS = f"The inspector came.{NOTE} " * (1 if CONTROL else 3)
NAME = "ruling.rtf"
FILE = (
    r"{\rtf1\ansi " + CALLS + r"\par The flat has 85 m{\super 2} and its air held 10{\super 3} spores per litre.\par}"
)

library = Up(*PILOT)
library.writer.store(NAME, FILE)
quoted = in_page(
    text_of("library/page.url"),
    """
const { open, quoter, select } = await import(`${process.env.REPO}/testing/browser/support/browser.js`);
await open(page, "ruling");
await sees(page, ".sheet", "litre");
const press = await quoter(page);
await select(page, ".sheet", "The flat", "litre");
console.log(JSON.stringify(await press()));""",
)
verdict("85 m²" in quoted and "10³" in quoted, "85 m² and 10³", quoted)
