# Bug 40: `export` never ended beside a lost stripe, and saved little from copies of different hours

**Fixed.** It ends, saves what earlier stripes still hold, names what is missing, and writes `index.partial.jsonl`.

**The cause.** Any new document counted as progress, so writers kept it going. And servers that started from copies all went to the newest head, whose stripe few of them had.

**The fix.** A round counts only if it brings a document that the round before could not read. After three that do not, the export reads the stripes that the unreadable ones replaced,
which servers now keep. A document that no write has named since is saved as it is. Of any other, the earlier version goes into `older/`.

**The test** is `an_export_ends_beside_a_lost_stripe_and_giving_that_up_brings_the_rest_back`, which was seen to wait in vain with the old rule. Both first cases now pass.

**The cost.** A failing export downloads the catalog twice more.

**Tried again.** A review made within the project, apart from the code, ran the test and read the salvage, which it shares with `give-up`. So [bug 200](bug-200-giving-up-late-destroyed-sound-stripes.md) made an export save less too, and is mended for both.
