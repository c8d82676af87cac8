# Telling cases apart, and reading text as it is meant

[A newcomer's day](../measurements/a-newcomers-day.md) showed wrong answers in Cited by, in the search of the text, in encodings and in guesses.
Apart from the Supreme Court's opinions, every input below is invented and model-labelled, by the author of the change.

## The court of a citation

A citation by name was compared only on whether it was of the Supreme Court. Now both sides have a `Forum`: a set of kinds of court, a state and a division.
The reporter, its parallel citations and the parenthesis each narrow it. Two that exclude each other are no match. Two that are the same single court are a match. All else is a near miss.

| Option | Result |
| --- | --- |
| The jurisdictions in reporters-db | Rejected. They have strays: `Kan.` lists Arkansas, Idaho and North Dakota, and `U.S.` 16 courts. |
| Match unless the courts contradict | Rejected. `State v. Smith, 440 P.3d 1 (2019)` would pass for a ruling of any state. |
| A reporter's own letters, and a table of 14 lines | Chosen. Old reporters that are named for a person say nothing, and give near misses. |

The cost is that a ruling with no known court, or of a state's trial court, is matched only by its citations. Among 181 opinions of the Supreme Court, Cited by gives the same 82 pairs before and after.
Of 35 fresh pairs of a ruling and a citation, 5 were wrong at first: Florida's `DCA` was read as `D. Ca.`, Michigan's and Georgia's parallel citations lost their year,
and Pennsylvania's two appellate courts were one, as were a state's trial courts. Each is now a test.

A page of a table is a match only with the parties. We did not doubt every citation whose parties differ, since running heads and short titles make them differ too often.
A citing text's `(table)` has a list of its own in the index, so it also counts for a case that was added later.

## Words

Names and text now take plain letters from one table, deunicode's. Ideographs stay as they are in a text, or 北京 would match 背景.
A bracket or an apostrophe is one more kind of break in the graph of readings, so the index and Find agree. Dropping `ʻ` as a letter would have parted `Hawaiʻi` from `Hawai'i`.

## Encodings

chardetng knows neither Mac Roman nor code pages 437 and 850. Refusing all code pages would refuse Excel's plain CSV. So the one call stays, and its result is checked for words that nobody writes.
Such a list is refused, and such a text gets a caution, no guesses and a place under `is:scan`. Every other list in a code page is told which was assumed. On one-line lists with one name each:

| Encoding | Refused | Read as Windows text, and told so |
| --- | --- | --- |
| Windows-1252 | 0 | 20 |
| Mac Roman | 15 | 5, wrongly |
| Code pages 437 and 850 | 25 | 8, wrongly |

One garbled word refuses the whole file, so a longer one is likelier to be caught. A text that passes the check is told nothing.

## Guesses

Of 23 fresh headings of state courts, 6 had a wrong detail. Three were dates, and the cause was that the first labelled date won. Now two dates with one kind of label give none, and where an opinion was withdrawn only the latest date counts.
Of 20 further headings, written after those fixes, none had a wrong detail, and 9 lacked one.

## A replacement of the same length

A listing has no hashes, so it took such a replacement for a move. A flag in each entry would have changed the format. Instead the manifest deletes the name and adds it again.
The same bytes, put again, are therefore not searched until the index is next updated, and a search says so.

## Signing out

Asking first would leave the screen open if the person has walked away ([bug 28](../bugs/bug-28-signing-out.md)). So the screen empties at once and uploads finish behind it.
The cost is that the key stays in that tab until they end, or until none has been acknowledged for a minute.
