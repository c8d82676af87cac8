# Reading the readers for leaks and wrong answers

A review made within the project, by one who had written none of it, at `7818ce40`. It looked where features meet.

## What was read

- The client: the secret half, retrievals, ranges, look-ups, hints, queries of one axis, marks, keys, the rounds of a search, and writes.
- The reader's side of the directory and of a seat, most of `crates/wasm`, the Node package, sign-in, tickets, the front, and the relay without its probes and pins.
- The local API, the Python package, `crates/formats`, and the page without its layout of PDFs and texts.

Failover, retries, the mirror and the verification of wide rows (`wide/coding.rs`) were not read. No timing was measured.

## What broke

| Fault | How it was known | What was done |
| --- | --- | --- |
| A result said only that it was "in the collection". After another was chosen, a Cited by list that Back returns to opened that one's document of the same name. Rows for Delete and Replace had the same flaw for as long as choosing took | Opening, in Chromium: a memo of A's opened as everybody's memo. The rest by reading | Each update of the listing names its collection, and each result and change carries that |
| Cited by, for a document of a collection that is not chosen, searched for a namesake | By reading. Every link into a collection leads there | It asks for the collection to be chosen, and sends nothing |
| A link to a long PDF in a collection or a large library said that it has no text, and offered only the long retrieval, which peers see | By reading | A document that is not listed is asked for with `orText`, and its text is shown with a caution |
| Keeping the index of names on disk was turned off in `choose`'s turn, though an earlier turn could already have the collection's names | By reading. It has no test, since it takes 5,000 names and a slow refresh | The worker goes by the update itself |
| A file that was read only in part was shown as whole | By reading | The page shows its notice of a gap |
| "is ~~granted~~ denied" read "is granted denied", in Word, OpenDocument, RTF and HTML | A test | `[struck out: granted]` |
| `1983` with a raised `12` read `198312`, in Word and OpenDocument | A test | One rule for all formats, in `Prose` |
| A Word form's boxes vanished, ticked or not | A test | ☒ and ☐ |
| A footnote marked `*` moved every later note's number up by one | A test | It takes no number |
| Paragraphs that count on across headings began again at 1 | A test | `lvlRestart` is obeyed |
| Python: `client = Client(...)` in a forked child hung, since dropping the inherited one waited for its threads | On real processes | A child forgets it |
| Python: `with client.collection("A")` closed `client`, whose calls then raised `Refused`, which invites retries | On real processes | Only the first client closes the connections |
| Python searched a large library twice if it had no index | By reading | The second copy of the code is gone |

Struck-out words could have been left out, as tracked deletions are. But a bill or a redline is read for them, and a printed copy shows them.
Following a link could have chosen its collection. That would also have moved the person's next upload, and shown in the page's timing.

## What held

Nothing was found in the checking of tokens, passes and tickets, in the local API's guard and its `collection` parameter, or in what the two halves send for a missing, forged, long or forbidden name.
Two guesses were wrong: an empty title does not mean everybody's collection, and a hint does not outlive a deletion and a new upload.

Later changes to search were tried with the command, in a small and a large library of seven documents. Both documents of one name were found, also a page at a time, and corrected details were withheld.
`purge` and `reseal` ended well beside a following indexer and a writer. The opening of lists outside the network worker was only read.

## What is left

- `--citing` for a collection's document found the collection's two citers and neither of everybody's two, in both libraries, and did not say so.
- Footnotes of Word and RTF count from 1, even if the file starts elsewhere or anew in each section. HTML's lists have no numbers.
- A line through words is missed if only a style sheet or a Word paragraph's style draws it.
- A link into a collection that is not chosen opens without a title, and its caution blames the list's age.
