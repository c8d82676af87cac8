"""A caseworker has Lafler v. Cooper open. A clerk finds it misfiled, and gives its name to Missouri v. Frye. Once that is indexed,
the caseworker presses Cited by. Frye's citer must not pass for Lafler's. control: Frye gets another name.
large: the same in a large library."""

import json
import sys

from harness.browser import in_page
from harness.clients import store
from harness.local import Up
from harness.scene import CONTROL, WORK, text_of, verdict, write

LARGE = "large" in sys.argv
library = Up(*["--large-from", 0] * LARGE)
store(
    library.writer,
    [
        {"name": "plea.txt", "title": "Lafler v. Cooper", "citations": "566 U.S. 156", "date": "2012"},
        {"name": "cites-lafler.txt", "text": "See Lafler v. Cooper, 566 U.S. 156 (2012)."},
        {"name": "cites-frye.txt", "text": "See Missouri v. Frye, 566 U.S. 134 (2012)."},
    ],
)
library.admin.must("index")
frye = {"title": "Missouri v. Frye", "citations": "566 U.S. 134", "date": "2012", "text": "Vacated."}
write("frye.json", json.dumps({"name": "frye.txt" if CONTROL else "plea.txt", **frye}))
commands = [library.writer.words("import", f"{WORK}/frye.json"), library.admin.words("index")]
title, detail, *rows = in_page(
    text_of("library/page.url"),
    f"const commands = {json.dumps(commands)}, isLarge = {json.dumps(LARGE)};"
    + """
await fill(page, "#query", "lafler v. cooper");
if (isLarge) await page.keyboard.press("Enter");
await page.click('#result-0[title="plea.txt"]');
await sees(page, ".sheet", "affirmed");
if (isLarge) {
  await page.click("#cited-by");
  await sees(page, "#cases-list", "cites-lafler");
  await page.click("#cases-close");
}
for (const [program, ...words] of commands) (await import("node:child_process")).execFileSync(program, words);
await page.click("#cited-by");
await sees(page, "#cases-title", "What cites");
console.log(JSON.stringify(await texts(page, "#cases-title, #cases-detail, #cases-list li")));""",
)
verdict("Lafler" not in title or "cites-frye" not in rows, "no citer of another case", [title, detail, rows])
