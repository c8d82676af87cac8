"""Clara finds plea.txt. Dan replaces it by a new version, with the same title and a docket number. Her row looks as before. She
corrects its court, and then replaces it by her copy. Dan's version must not go without a word. control: she does not correct it."""

import json

from harness.browser import in_page
from harness.local import Up
from harness.scene import CONTROL, WORK, text_of, verdict, write

library = Up()
library.writer.store("plea.txt", "First draft.", "--details", write("one.csv", "name,title\nplea.txt,State v. Ash\n"))
write("two.csv", "name,title,docket\nplea.txt,State v. Ash,24-117\n")
dan = library.writer.on("dan").words("put", write("dan/plea.txt", "Dan's signed version."), "--details", "two.csv")
given = {"dan": dan, "hers": write(f"{WORK}/clara/plea.txt", "Clara's old draft."), "corrects": not CONTROL}
said = in_page(
    text_of("library/writer-page.url"),
    f"const {{ dan, hers, corrects }} = {json.dumps(given)};"
    + """await click(page, "Add or delete");
await fill(page, "#change-query", "plea");
await sees(page, "#changeable", "State v. Ash");
(await import("node:child_process")).execFileSync(dan[0], dan.slice(1));
await sleep(12000);
if (corrects) {
  await click(page, "Correct plea.txt");
  await page.waitForSelector("#correcting[open]");
  await fill(page, "#correct-court", "6th Cir.");
  await page.keyboard.press("Enter");
  await outcomes(1);
}
const [chooser] = await Promise.all([page.waitForFileChooser(), click(page, "Replace plea.txt")]);
await chooser.accept([hers]);
await page.waitForSelector("#replacing[open]");
await click(page, "Replace");
console.log(JSON.stringify((await outcomes(corrects ? 2 : 1)).reverse()));""",
)
held = library.get("plea.txt")
verdict(held == b"Dan's signed version.", "Dan's version, and a warning", (held, said))
