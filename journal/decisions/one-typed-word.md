# What is typed as one word

**The problem.** The index cuts words at every sign, and so did a question. A document needs only one word, so `§2254(d)(1)` matched whatever has a `1`.
A review made within the project found it "in the text of" 193 of 193 rulings, of which 13 have it.

| Option | Why, or why not |
| --- | --- |
| Treat such a word as quoted | The counts are right. But a quoted phrase is required, so `post-conviction habeas` would lose every ruling that has only `habeas`. Not built. |
| Index whole compounds | It needs a new index, and a choice among their spellings at the ends of lines. Not built. |
| **Ask the runs, for each compound apart** | Chosen. Its lists are intersected and held against its runs, which gives one more list to rank by. It takes one list and one page of pairs for up to four pieces, within the same 16 blocks. |

A compound that got no block for one of its runs gives only near misses, and is named as left out. Scoring by the pieces' own rarities would give `12(b)(6)` no weight, so the rarity is that of its matches.

Where a compound begins is a guess only if it has spaces (`compounds.rs`): a number takes the abbreviations and the words such as `Rule` before it. `ERISA § 502` stays two words, since `AEDPA §2254` usually is.

**Against a scan** of 180 opinions of the Supreme Court with a regular expression for each, by the example `ranked`. In 38 questions no document that the scan found was missed.

| Typed | Matches | The scan | The others have |
| --- | --- | --- | --- |
| `§2254(d)(1)` | 12 | 12 | |
| `§1437f(o)` | 0 | 0 | |
| `10b-5` | 3 | 3 | |
| `42 U.S.C. § 1983` | 23 | 23 | |
| `Title VII` | 8 | 8 | |
| `28 U.S.C. § 2254(d)` | 16 | 15 | It, across a page's end |
| `post-conviction` | 5 | 3 | `post`, a line's end, `conviction` |
| `third-party` | 19 | 11 | `third party` |
| `$75,000` | 6 | 5 | `75,000 new inmates` |
| `$5,000` | 9 | 6 | `$5,000,000`, `5,000 times` |
| `$500` | 56 | 7 | `500 U. S. 20` |

**Sums** stayed wrong, as the table shows, since no run holds the `$` or knows where a number ends. So each sum now has a list, as each section has (`sums.rs`). The format is the same, but an indexer must read the documents anew, and until then a sum is asked for as above, and gives only near misses. All 15 sums of the 38 questions then match as the scan does, but for `$500 million` and `$100 million`, which the scan took for `$500` and `$100`.

**Other signs** had the same fault: `5%`, `¶12`, `500€`, `$.50` and `€1.000,50` matched whatever had their digits. They now have such lists too, with the sign on either side and the number in either notation.
A sum at the end of a phrase or of a longer word was known only by its digits, so `$500/month` matched `$1,500/month`. Each sum therefore also has one entry among the runs, which makes such a text a near miss.
Asking that of every sum within a phrase would cost a block each, and the words on both sides already bound those. `#` is no such sign, since `#1:19-cv-123` must find `No. 1:19-cv-123`.
Two numbers with a point, a slash or a colon between them get such an entry too. Among the same opinions, by the command:

| Typed | Matches before | Now | The scan |
| --- | --- | --- | --- |
| `5%` | 166 | 1 | 1 |
| `¶12` | 151 | 3 | 3 |
| `500€` | 56 | 0 | 0 |
| `$.50` | 59 | 0 | 0 |
| `10b—5` | 166 | 3 | 3 |
| `9/11` | 25 | 1 | 1 |
| `3.5` | 17 | 4 | 4 |
| `"than $500"` | 4 | 2 | 2 |

Of 28 such questions none missed a document that the scan found. `post-conviction` and `1,000` each matched two more.
A review made within the project found that the number of the rules for reading had not risen, so an index from before would have had no `5%` for good. It has now.
