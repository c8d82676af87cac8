# Bug 1123: the page's smaller untruths

**Partly fixed.** Found by reviews of filing and of reading in the page, made within the project.

| What happened | Cause | Now | Test in `testing/browser/` |
| --- | --- | --- | --- |
| Add or delete counted documents that it hid | It left everybody's out after counting and paging | The search leaves them out, and a hint says that some match | `filing` |
| A change that was sent again was refused as a colleague's | Only an addition was compared with what the name held | So is any refused replacement or correction | `colleagues` |
| Files that failed offline were dropped by a reload, without a word | Only changes on their way counted | Those that wait to be sent again count too | `colleagues` |
| A former member read that the library does not let her in | One notice served for both | The notice and a banner name the collection | `filing`, for the notice |
| `open --help` listed `--collection`, which it refuses | The option is global | One list decides both the help and the refusal | `filing` |
| A link into a collection that was not chosen opened without its title | Only the chosen one's list was open | That list is opened after the retrieval, whose leaving would otherwise show its size | `filing` |
| In a large library, Enter did nothing just after loading | The field was there before anything listened to it | Enter is noted from the start | `large` |
| A search of the text opened a document at `ICE` within "officer", or marked only its longest word | Its words were handed to Find, which goes letter by letter | Its phrases, citations and words are marked as whole words | `exactness` |
| Back lost the words of Find | Only the place was kept | So are the words and the match | `exactness` |
| No citation was a link in a text's Original layout | Only reflowing asked for them | Both layouts do | `exactness` |
| A citation across a page's end offered the citing case | Each page was read by itself, so its running head became the parties | Citations are read in the body and in the notes, each as one text. A PDF's page therefore waits for the text of its neighbours before its words can be selected | `exactness` |
| A row of Cited by opened at "Not found" | The whole title was sought | The document's own citation that is most like it is | `exactness` |
| A bad year showed its advice above an unfiltered list | The filter was dropped | Nothing is listed | `exactness` |
| Two buttons were small on a phone | | They have 44 pixels each way | `exactness` |
| A case was not found by the number of another that it decides too | Only the caption was read | The note "Together with No. …" adds to the guessed docket number | In `crates/librarian/src/guessing` |

**Still open:** such a case is not found by the other's *name*, as `known_bug_1123` shows. Details have one title, and custom fields are the tenant's own and cannot be marked as guesses.
A second name in the title would spoil every citation of it. So the fix is a new stored field.

**What was tried.** The other's name was stored in each field that can be a guess, in a real library. In the docket number, as `08-61, 08-62 (Reyes v. Liu)`, it is found. But Holt v. Ohio then also matches `Holt v. Liu` exactly,
since a match is of words from any field, and the name would be quoted as a part of the number. Among the citations it does the same, and each Cited by warns of an unknown form. A wrong case is worse than a missed one, so neither was kept.
