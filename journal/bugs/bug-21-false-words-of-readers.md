# Bug 21: `ls` exited with 0 on an old catalog, and other false words

**Fixed.** The page's "Not stored" is [bug 65](bug-65-not-stored-of-a-stored-file.md).

| What was said | Cause | Now | Test |
| --- | --- | --- | --- |
| `ls` and `search` exited with 0 when their refresh was refused | They only warned | They still show the device's catalog, and exit with 4 | `nodes_end_with_an_up_that_is_killed…`, which asserted 0 before |
| "The servers have lost a snapshot", of history that was collected during a download | The reader started afresh only on its first try, and the page never | It starts afresh whenever the head is another than the one that it last missed, and the page does so once | `a_newcomer_starts_afresh_each_time…`, and `lateness.test.ts` |
| "Expired or purged", of a version that is kept | A standby trusted a register that had been set back | [Mended before](../measurements/a-long-search.md#the-three-worst-bugs). Both stories of `restore-is-told-the-wrong-thing.patch` passed before this change | `a_librarian_that_is_behind_a_register…` |

Both tests of the history were seen to fail without their fixes.

**Very long texts.** Only the first 500,000 words of a text, and 50,000 different ones, were indexed, and a search did not say so. Those limits bound what one hostile document adds to
everybody's index. They now grow with the file: a word for each byte, and a different one for every four, which is more than prose has. A small PDF can still draw more than that. It is
then cut, and marked as scans are, so every search counts it and `is:scan` lists it. The command used to give that count only when it found nothing, and now always does.
`a_word_at_the_end_of_a_very_long_text_is_indexed` failed before, as a known bug. `a_small_pdf_with_more_words…` shows the mark.

**The cost.** A script that lists a library which is out of reach now sees a failure. A hostile file of 4 MiB can put a million words into the index, where it could put 50,000. Twenty small files could do that before.

**Tried again.** A review made within the project, apart from the code, read the changes. `ls` and `search` print what they did, and the changed test asks for that and for the exit code too. A search still ends after its fixed delay.
