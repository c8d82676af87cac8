"""In the page, a clerk takes a wrongly guessed docket number off a ruling, and leaves the other guesses alone. The same file is
then put again. control: she also says that she has checked the others."""

import json

from harness.browser import in_page
from harness.clients import search
from harness.local import Up
from harness.scene import CONTROL, need, text_of, verdict

RULING = "SUPREME COURT OF THE UNITED STATES\n\nNo. 24-117\n\nODILE MOREAU, PETITIONER v. HARLAN TILDEN\n\n[March 21, 2012]\n\nReversed.\n"


def docket():
    return search(library.reader, "moreau")["documents"][0].get("docket")


library = Up()
library.writer.store("moreau.txt", RULING)
need(docket(), "nothing was guessed")
said = in_page(
    text_of("library/writer-page.url"),
    f"const hasChecked = {json.dumps(CONTROL)};"
    + """
await click(page, "Add or delete");
await fill(page, "#change-query", "moreau");
await click(page, "Correct moreau.txt");
await page.waitForSelector("#correcting[open]");
if (hasChecked) await page.click("#correct-checked");
await fill(page, "#correct-docket", "");
await page.keyboard.press("Enter");
console.log(JSON.stringify(await outcomes(1)));""",
)
need(not docket(), said)
library.writer.store("moreau.txt", RULING)
verdict(not docket(), "the docket number stays away", docket())
