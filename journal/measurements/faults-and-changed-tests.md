# Faults, and the tests that changed with the work on ten million

A review made within the project, by somebody who wrote none of that work. The programs were the development build of `81a22fbb` with this review's fixes, and the Node package was that commit's.

## Under faults

The promises are those of [the list](../../testing/audit/promises/list.md), which begins with the brief's. Each run had a fresh seed and four cores, which it shared with a whole test run at a load of 300 to 400 on 32 cores.

| Run | Seed | Reads / writes / faults | Outcome |
| --- | --- | --- | --- |
| Recorder, `--search --large-from 0 --workers 4` | 869344 | 1,876 / 490 / 107 | Kept. It had 41 long retrievals and 28 searches |
| Recorder, as usual | 866612 | 3,016 / 480 / 109 | **Broken:** one read was refused with no server down |
| Recorder, `--only split_views,colleague,removal,wide_upload --large-from 0` | 272210 | | Stopped after 19 s, to make room for timed tests. No verdict |
| `lanternfold-trial run --documents 2000 --slot-bytes 16384 --long-documents --rate 20 --writes 4 --seconds 50 --fault 5:kill:0-5` | 23338328954042 | 967 / 191 / 6 | Kept, and nothing was refused |

The refused read was a new device's, without a relay, while its first name server was silent. After 3.9 s it was told that only 21 servers were available. That looks like [bug 2182](../bugs/bug-2182-an-open-reader-does-not-wait-for-names.md), and was not traced.

| Promise | In these records |
| --- | --- |
| Four servers learn nothing of the target | Not checked. The recorder does not see queries |
| Exact bytes, or an error | Kept |
| Reads complete with 6 down | **Broken once** |
| With more down they are refused in time | Kept |
| An acknowledged upload is on 34 servers, is seen, and is not lost. No device goes back | Kept. 76 acknowledgments were counted on the disks |
| Writes complete, apply once, and vanish if refused. Conditional writes, `sync`, searches, purges, members only, exports, `status` and `doctor` | Kept |

The two whole runs met 11 of the 39 kinds of episode. Split views, a member's removal, the loss of workers, three librarians, the page, growth, overload and creep were not tried.

## The tests that had changed

| Test | Verdict |
| --- | --- |
| The trial's checker | **Laxer, and mended.** A library that began empty had the excuse of one from an export. And a long read could be called too long wherever a librarian's housekeeping passed for a stranger. Now only a library that has documents of unknown origin at the start has either excuse |
| Node's `following` | **Laxer, and mended.** After a relay's refusal it repeated one visit with the same reader, so what the visit before had left behind could vanish. It now repeats all, with a new reader |
| Node's `privacy` | As strict for a fault that always shows, since each try has a new reader and five refusals fail. One that only at times makes the relay say `UnknownKey` could hide |
| Node's `keys` | As strict for the reader. It no longer requires a relay's very first pin to have all 40 keys |
| Node's `blocks` and `unspread-head` | As strict, by reading |
| The case of bug 1072's long document | As strict. With the deletion left out, the paused reader gets all 60 MB, and the case reports the bug |

The case of bug 1157 set no scene, because the compiler had inlined the function that it patches. That function is now never inlined.
