# Bug 1068: a caller's next step showed a document's size, or how common a word is

**Fixed.** Found by a review of the read path, made within the project, with a tap before the relay. Python hung up 12 ms later after 16 MB than after 5 KB, and 11 ms later after
1,000 results than after one. After a filtered search of 20,000 rulings, Node's next call came at 220 ms for a common word and at 86 ms for a rare one.

**Cause.** The client's pause covered the client's own work. Each interface then passed the result on, and that grew with the result. Reading them all found more of it than was reported:

| Where | What lay outside a pause, or outran it |
| --- | --- |
| Python | Copying the bytes, making `Hit`s, and `names(prefix)` |
| Node | The caller's filter, which was asked about the matches alone. 1,000 results. `Finder` and `rankText` had no pause |
| The local API | Encoding and sending every reply. A search by name had no pause. A stranger to a collection skipped a step |
| The command | Printing all results, `ls PREFIX`, and the messages about missing documents |

**Fix.** `FixedDelay` now also gives the time for passing on the most that a request could have returned: by the class and the number of names, or by the limit.

- Python makes its values inside that pause. The command waits it out as the last thing before it exits.
- The API sends all of a reply but its last byte, and that at the pause's end. An error or an empty body comes whole at that moment. A program may go on at the head of a reply, so the room holds its next request for as long again.
- No pause can allow for a caller's filter, so `searchText` asks it about every document first. What it throws still counts only for a document that was found.
- `Finder` and `rankText` must return at once. Their pause holds up the thread's next call to the library. In the page they run in a worker that makes none, so typing is as quick as it was.

**Tests.** The five cases `1068-…`, a test of the room's `pace.rs` on a simulated clock, and one in `text.test.ts` that counts the filter's calls.

**Cost.** Python, the API and the command wait about 10 ms more for a plain read, 90 ms for 64 slots and 1.3 s for 1,024. The API's search by name takes 0.1 s. The command's search by name
waits 7.5 µs for each name of the library, or 15 with `--json`, unless `--limit` is given: 3 s among 400,000. Node's filter is called once for each document.

**Not chosen.** A longer pause in the client, which would still have ended before the copying. Holding the API's whole reply, which leaves the time on loopback.

**What is left is the program's own.** What it does with a result takes its own time, and so does freeing it. Threads of one Python interpreter hold each other up. `rankText` still asks its filter about the matches alone, and
its pause doubles for that. In Rust, `NameSearch` and `Delivery::open` are plain functions, whose caller is given `FixedDelay` to hide them. A device that is too slow for a pause doubles it, as before.
