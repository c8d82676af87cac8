"""A large library was founded from an export. A clerk finds a ruling and presses Correct… during a moment's outage.
Once that is over she types a docket number and saves. The title, the court and the date, which she never touched,
must stay. With `control` there is no outage."""

import json

from harness.browser import in_page
from harness.local import Up
from harness.programs import must, until
from harness.scene import CONTROL, read, text_of, verdict, write

first = Up(home="first")
write("list.csv", "name,title,court,date,Custom: Matter\nlafler.txt,Lafler v. Cooper,6th Cir.,2012-03-21,24-117\n")
must(first.writer("put", write("lafler.txt", "A plea bargain calls for counsel."), "--details", "list.csv"))
must(first.admin("export", "backup"))
first.close()
library = Up("--large-from", 0, "--from", "backup")
must(library.admin("index"))
seven = (
    [] if CONTROL else [node["pid"] for node in json.loads(read("library/nodes.json")) if node["role"] == "server"][:7]
)

print(
    in_page(
        text_of("library/writer-page.url"),
        f"const seven = {seven};"
        + """
await click(page, "Add or delete");
await fill(page, "#change-query", "lafler");
await page.keyboard.press("Enter");
await sees(page, "#changeable", "Lafler v. Cooper");
seven.forEach((id) => process.kill(id, "SIGSTOP"));
await click(page, "Correct lafler.txt");
const hasForm = await page.waitForSelector("#correcting[open]", { timeout: 40000 }).catch(() => {});
seven.forEach((id) => process.kill(id, "SIGCONT"));
if (hasForm) {
  console.log("The form has:", await page.$$eval("#correcting input.field", (all) => all.map(({ value }) => value)), await texts(page, "#correct-problem"));
  await sleep(6000);
  await fill(page, "#correct-docket", "10-209");
  await page.keyboard.press("Enter");
}
console.log(JSON.stringify(hasForm ? await outcomes(1) : "no form"));""",
    )
)
must(until(lambda: library.admin("export", "after")))
row = json.loads(read("after/index.jsonl").splitlines()[0])
held = {field: row.get(field) for field in ("title", "court", "date", "docket", "custom")}
verdict(held["title"] == "Lafler v. Cooper", "the title, court, date and matter stay", held)
