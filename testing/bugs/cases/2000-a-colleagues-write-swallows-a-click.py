"""A caseworker presses the mouse on a result, a colleague's document arrives, and she lets go. The result must open.
control: it arrives before she presses."""

import json

from harness.browser import in_page
from harness.clients import store
from harness.local import Up
from harness.scene import CONTROL, WORK, text_of, verdict, write

library = Up()
store(library.writer, [{"name": "plea.txt", "title": "Lafler v. Cooper"}])
put = library.writer.words("put", write(f"{WORK}/reply.txt", "The reply."))
is_clicked = in_page(
    text_of("library/page.url"),
    f"const [[program, ...words], isControl] = {json.dumps([put, CONTROL])};"
    + """await sees(page, "#count", "1 document in the library");
await page.hover("#result-0");
await page.evaluate(() => addEventListener("click", ({ target }) => (window.clicked = target.closest("li")?.title), true));
if (!isControl) await page.mouse.down();
(await import("node:child_process")).execFileSync(program, words);
await sees(page, "#count", "2 documents in the library");
if (isControl) await page.mouse.down();
await page.mouse.up();
const isClicked = await page.evaluate(() => window.clicked === "plea.txt");
if (isClicked) await sees(page, "main", "The judgment is affirmed");
console.log(isClicked);""",
)
verdict(is_clicked, "that the ruling opens", "that" if is_clicked else "no click")
