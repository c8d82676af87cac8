"""Quote must keep a document's figures, or show a doubt. A web page has raised cents, and no footnote. A text has one note, whose
mark has run into a section's number, and the same figure in a sentence. control: the cents are not raised, and the mark follows a stop."""

from harness.browser import in_page
from harness.local import PILOT, Up
from harness.scene import CONTROL, REPO, text_of, verdict

library = Up(*PILOT)
cents, claim = ("75", "§ 3604 fails.3 The") if CONTROL else ("<sup>75</sup>", "§ 36043 fails. The")
library.writer.store("fee.html", f"<html><body><p>Here the fee is $12.{cents} a month in rent.</p>")
text = f"Here the claim under {claim} court gave the tenant 3 of the 12 months of rent.\n——————\n  3 See the lease.\n"
library.writer.store("ruling.txt", text)
source = f"""const {{ open, quoter, select }} = await import("{REPO}/testing/browser/support/browser.js");
const [press, quoted] = [await quoter(page), []];
for (const [name, word] of [["fee.html", "a month"], ["ruling.txt", "claim"]]) {{
  await open(page, name);
  await sees(page, ".sheet", word);
  await select(page, ".sheet", "Here", "rent.");
  quoted.push(await press());
}}
console.log(JSON.stringify(quoted.map((words) => words.normalize("NFKC"))));"""
fee, ruling = in_page(text_of("library/page.url"), source)
verdict("75" in fee and "tenant of" not in ruling, "both figures", f"{fee}; {ruling}")
