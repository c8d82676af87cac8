# What an upload stores, and what it says

## The problem

A review made within the project used the room as clerks would. The bytes were always right, but much of what we said about them was not:
27 of 47 state opinions that got details had a wrong one, shown as fact; a file that replaced another kept that case's title and citation;
`5/3/48` in a list became 2048 with exit code 0; and an empty PDF got a green "Added". Of the review's 48 small cases of these kinds, none passed.

## Details on a replaced name

| Option | Outcome |
| --- | --- |
| Keep, and document `--clear-details` | What we had. Iqbal was an exact match for Lafler's citation. |
| Always drop | Putting a folder again, which is how people recover from a cut, would lose every correction. |
| Let the writer compare | The catalog has no hash of a document, so it would take a retrieval beside a write, which tells what was read. |
| A hash in the catalog | 32 bytes for each of 400,000 names on every device, and a new format. |
| **The librarian compares** | Chosen. It reads the old stripe anyway, to code it anew and to keep the old version. |

It compares only when the lengths agree and the answer matters, and compares unpacked bytes, since one writer may compress and another not.
The same comparison gave the page "Already there, byte for byte" (`EarlierDetails::Repeat`). That costs an upload and a kept version, where a hash would have cost neither.
We first thought of sending such a put with a stale `seen`, and waiving that for equal bytes. A document of the genesis has no entry in the log, so that could have overwritten one.

## Guessing

The old reader flattened a heading into lines, and took all that lay between the court and the "v." for a party. Each wrong title was some line that its list of
exceptions lacked: a district, a county in the other column, a judge, an address. A longer list would not end. So the burden is reversed:

- A heading is read in two columns, and a party comes from one.
- Two lines are joined only on evidence: a comma, an "of", a company's suffix, a shared border, or a line that was full. Otherwise there is no title.
- What follows "Appeal from", or another court's name, belongs to the court below, and so do its number and date.
- A court's name must be made of known words, and must have its place. A state's "First Circuit" is dropped, since it passed for the federal one.
- A docket number is taken whole or not at all. Two digits stand for the last such year that is not in the future, by the librarian's clock.

| Inputs (all labels are the model's) | Wrong | Remarks |
| --- | --- | --- |
| The review's 26 headings and encodings | 0 | Seen before the rules were written |
| 27 new headings in the layouts of some 25 states' courts, first try | 2, and one stray period | A judge as a party, and a hearing's date. 4 more had no title, and 3 no details at all |
| The same, after mending | 0 | No longer a fair test. One has no details |
| 25 more, written to be awkward, many with their columns run together, first try | 3 | A county and the word "Judges" as parties, and the day of a second argument. All are mended |
| 144 texts of real Supreme Court opinions | 1 | `REGAL-` over `BELOIT` is joined as one word. One has no title. Initials in capitals come out as `Ims` |

So expect about one wrong detail in ten unseen layouts, which is why every guess is marked. The review's 47 state opinions were not at hand.
The first version lost 11 of the Supreme Court's own docket numbers, since they follow "Certiorari to". That court prints no other, so it is exempt.
Of all 193 real opinions, PDFs included, 192 get a title, 192 a date, and all a court and a docket number. A heading takes 1 to 4 ms, and the first about 60 ms, to compile the patterns.

## Bytes to text

There were three readers: UTF-8 alone for lists, its first valid run for headings, and 50 lines of our own detection in the indexer. Now all call `chardetng` and `encoding_rs`, as Firefox does.
It reads 30 MB a second, and got 123 of 123 one-line lists in Windows-1252 right. What it loses: the indexer read a file of UTF-8 with stray Latin-1 bytes in both ways. Such a file is now read as a code page, and its accented words are not found.

## Lists

The heading is the row with the most known columns, by whichever separator gives that, so a title above it and `sep=;` need no rules of their own.
A date whose day and month could change places is read only if another in its column shows the order. A year of two digits is always refused: a law library has both 1912 and 2012.
We rejected an option for the order, since a real list nearly always settles it, and a short one is quickly mended.

## The page

- **Signing out** could ask first, or finish the uploads. Both leave a sign-in on the screen of someone who has walked away. So it warns beside the button, and the next page says how many were stopped.
- **An open list** cannot be brought level from news alone, which sends nothing, because a later retrieval may use an older snapshot than the news. So the clock asks for a pin when news has passed the list.
  Browser tests turn that clock off unless they are about it, or they could not tell what caused a request.
- With lists that refresh, redrawing the rows took a button from under a click. Rows now stay.
- **A long file has the line to itself.** Four at once on a slow line held up the small calls that prove a write. That they no longer overlap is tested; the slow line was not measured again.
