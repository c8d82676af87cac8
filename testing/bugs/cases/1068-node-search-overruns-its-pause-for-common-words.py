"""A Node program searches one court's rulings, and then calls the library again. The relay times that call, and so
learns how common the word is."""

from harness.clients import store, talk_to_node
from harness.lines import Line, compare
from harness.local import Apart
from harness.scene import CONTROL, need, verdict

ROUNDS, RULINGS = 24, 20_000
PROGRAM = """
const listing = Listing.empty.updated(await reader.updateListing());
for await (const text of lines) {
  const { total } = await reader.searchText({ text }, listing, ({ details }) => details.court === "9th Cir.");
  await reader.refresh();
  console.log(total);
}
"""


def ruling(number):
    subject = "eviction and asylum" if number == 0 else "wages" if CONTROL else "eviction"
    return {
        "name": f"ruling-{number}.txt",
        "text": f"The court has heard the appeal, and the judgment on {subject} is reversed with costs.",
        "title": f"In re Petition {number}",
        "court": "6th Cir." if number % 10 else "9th Cir.",
        "date": "2011-05-02",
        "docket": f"10-{number}",
    }


library = Apart(begin=False)
tap = Line.before(library.nodes["relay-00"], "front")
library.begin()
store(library.writer, map(ruling, range(RULINGS)))
library.admin.must("index")
ask = talk_to_node(library.reader, PROGRAM)


def gap(word):
    return tap.gap_ms("up", lambda: need(int(ask(word)) > 0, "the search found nothing"))


later, common, rare = compare(gap, "eviction", "asylum", ROUNDS)
got = f"it came later for the first word in {later} of {ROUNDS} rounds, with medians of {common:.1f} and {rare:.1f} ms"
verdict(later < ROUNDS - 3 or common <= rare + 10, "the next call as long after the last reply for either word", got)
