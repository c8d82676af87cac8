"""A Node program passes `describe` the `details` of a Finder's hit, which has none, since its fields lie flat. That must fail as
`input`, as `null` does, and not erase the details. Other slips must be ReaderErrors. control: it passes sound arguments."""

from harness.clients import in_node, store
from harness.local import Up
from harness.scene import CONTROL, verdict

library = Up()
store(library.writer, [{"name": "a.txt", "title": "Ash v. Elm", "docket": "24-117"}])
library.admin.must("index")
source = """const [finder, isSound] = [new Finder(), words[0] === "True"];
finder.update(await reader.updateListing());
const [hit] = finder.search({ q: "ash" }).documents;
const calls = [
  () => reader.describe(hit.name, isSound ? finder.listing.get(hit.name).details : hit.details),
  () => reader.put("b.txt", Buffer.from("b"), { heading: { pdfTitle: "Oak v. Fir", ...(isSound && { text: "" }) } }),
  () => reader.locate(isSound ? ["a.txt"] : "a.txt"),
  () => reader.searchText({ text: "affirmed" }, isSound ? finder.listing : undefined),
];
const failures = [];
for (const call of calls) await call().catch((error) => failures.push(error.kind ?? error.name));
finder.update(await reader.updateListing());
console.log(JSON.stringify({ title: finder.get("a.txt").title ?? null, failures }));"""
got = in_node(library.writer, source, CONTROL)
verdict(got["title"] and "TypeError" not in got["failures"], "the title stays, and only ReaderErrors", got)
