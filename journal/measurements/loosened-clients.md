# Loosened tests and caveats: the clients, files and search

A review made within the project listed tests that had become weaker, caveats that stood in place of fixes, and guides that contradicted one another. These are the answers for the clients.

## Tests

| Row | What had happened | What was done | Test |
| --- | --- | --- | --- |
| K116 | Bug 400's expected failure passed with easier inputs | **Restored.** The note that goes on is now a match. The bare number is **open bug 400** | `a_phrase_is_found_across_a_mark_after_a_space_…`, `known_bug_400_…` |
| K122 | A test was given a wait, and Enter was still lost | **Restored.** The page was mended with bug 1123, and the wait is gone. Of 38 runs on busy cores, none lost its Enter. Three failed while four libraries shared three cores. The one whose output was kept counted 16 retrievals in a later search where the others had 10, as if a late relay had been asked again. With the patient clock of the traffic tests, 12 of 12 passed under that load | `testing/browser/large.test.js` |
| K123 | UTF-8 with stray bytes gave way to UTF-16 | **Restored,** which showed [bug 1825](../bugs/bug-1825-a-stray-byte-garbled-utf8.md). That is fixed | `a_file_is_found_by_its_words_whatever_its_encoding` |
| K138 | A test now forces a thief's receipt to come before the roster | **Sound.** It is named for not believing a receipt, and until then had never seen one. The writer was right in both orders. In the other, where it knows first, the same test requires "no librarian", and the next one that no write is sent | `web/reader/test/revocation.test.ts` |
| Bug 1109 | Its test passes a near miss | **Sound.** The expected failure before it counted only matches, so it passed a near miss too. The guide promises one, and the test now demands exactly that. What is left had no expected failure, and has one | `a_shelf_that_does_not_know_a_case_doubts_…`, `known_bug_1109_…` |
| Bug 1380 | Its expected failure took a mark as well, and the cases of `:has()` asked for less | **Restored, and fixed.** Both now demand a browser's very words. The sheet that was dropped is back, and unknown tests mark their words again | `words_are_hidden_by_…`, `selectors_and_queries_…`, `words_say_so_where_…` |
| Bug 1409 | Its case took the citers or any error | **Replaced.** It demands the error that names `inCollection`, and the very citer once that is added. Without the option the name is everybody's, as programs rely on | The case `1409-…` |

## Caveats

| Row | Caveat | Verdict |
| --- | --- | --- |
| C7 | An export holds deleted documents | **A limit.** A backup that lacked them would lose what `restore` promises, and no purge can reach a copy that is kept apart |
| C8 | A PDF can end the tab | **A limit** of browsers, which let a page reserve no memory for pictures. The parser's is fixed in advance and the rest is capped. No test has a device that small |
| C9 | Under `open` and in Node, a relay can measure the device's load | **A limit.** A program that holds a connection shares its processors with the work. What that tells has never been measured |
| C12 | A login counts as fresh for 2 or 7 minutes | **A limit.** A node has only the provider's word for the time of the login, and must allow for its clock |
| C18 | A corrected copy drops typed details | **Meant.** Nothing tells a corrected copy from another case under that name, which must not get the old title (bug 1111). The earlier version keeps them |
| C21 | A CSV that is cut in its last cell | **Fixed** as far as the bytes allow (bug 1026). From a pipe the row is refused, and from a file it is named. The caveat is gone |
| C22 | A repeated import skips a replacement | **Fixed** (bug 1025). The caveat is gone |
| C23 | Files of over 4 MiB are stored again | **Fixed** for `sync` (bug 1183), and `reseal` no longer fills the archive with them. **Open** for `put` in a large library, with the case `1183-a-large-…` |
| C24 | Cut-off PDFs, pictures and odd fonts count as searched | **Fixed** (bug 1117), and the caveat is gone. The guide gives the size below which a picture is taken for a seal. A font that yields plausible words of another alphabet cannot be told from those |
| C25 | `--citing` misses some citers, and lists others | **Fixed** for citations. **Open** for parties alone and for long titles, with `known_bug_1108_…` and `known_bug_1109_…`. Both answers say that they are cut short |
| C26 | Near misses pass for matches, and inferences can be misled | **Fixed** down to 0.4% (bug 1106). The rest is **a limit** of filters of a fixed size. An inference has only the writers' word, and is marked |
| C27 | Common words miss some of the best documents | **A limit.** A search must read the same number of blocks whatever it asks, and says when that was too few |
| C28 | Macintosh text is garbled without a caution | **Fixed** where spelling tells. **Open** where the bytes are also English, with `known_bug_1118_…` |
| C29 | Wrong opinions, footnotes, struck-out words and right-to-left text | **Fixed** (bugs 1102 to 1105), and those caveats are gone. **Open** for hyphens and some numbers, with `known_bug_1104` and `known_bug_1586_…` |

## Contradictions

| Row | Verdict |
| --- | --- |
| B15 | The stronger statement holds for cut-off PDFs, pictures, fonts that give nonsense and citers across shelves: each is listed by `is:scan`, or the answer is cut short. It is still broken in silence by bugs 1107, 1118 and 1585, which the known issues have |
| B16 | `sync` keeps the stronger statement, also from a new device. `put` of a folder and some imports do not in a large library, which is open bug 1183 |

## Not attempted again

Bug 1104's hyphens are not in the text. Bug 1108 needs courts and volumes in the lists of parties, and bug 1123 a second title, so each takes a new stored format. All three keep their expected failures.
