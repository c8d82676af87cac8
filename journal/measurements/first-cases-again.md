# The first cases of bugs 1 to 64, run again

A review made within the project, apart from the code, ran the cases that first showed these bugs on the merged code, at `73becec`. Until then each had been run only beside its own fix.
Scripts ran on real processes, two at a time on 4 cores of a busy machine. Stories ran in the simulation as they were first written, but for names that have changed, and with the second tries at bugs 191, 233 and 370 in the tree.

**No case lost a document or gave a wrong answer.** Two still showed their bug: 53, which was known, and 51, which was called fixed. A pass does not close a bug that its entry calls partly fixed.

| Bug | Result |
| --- | --- |
| 1 | Passes: 0 of 47 documents lost, and all 8 stories. The script's schedule with a power cut no longer fits: it waits for the swap in vain, as [its entry](../bugs/bug-01-late-commit-destroys-its-stripe.md) says |
| 2 | The even fork passes. The thief's hollow commit no longer fits: it expects reads to go on after the revocation alone, and they are refused until `give-up` |
| 3 | Passes, but only because `status` now tells of the loss. The script knows no `give-up`. For the story, see 29 |
| 4, 5, 7, 8 | Pass |
| 6 | No longer fits, since the call with which it chose a write's id is gone. The project's test of the same name passes |
| 9 | The case is now `stopped-room.test.ts`, which passes |
| 10 | Passes |
| 11 to 20 | Pass, all 13 scripts. One of bug 16 writes requests by hand, and was given the byte for `seen` and the wire's version |
| 21 | Both stories pass |
| 22, 23 | All three stories pass. That of 23 replays offers from a status, which no reader now takes from a pin |
| 24, 25 | Pass |
| 26 | The cases are now `locked_out.rs`, which passes |
| 27, 28 | Pass, all three |
| 29 | Three of four stories pass. The hollow stripe with two names no longer fits: it purges them one by one, and it takes `give-up` |
| 30, 42 | Had no case |
| 31 | No longer fits: it builds a lying server from modules that have moved. `revocation.test.ts` sends the same number, and passes |
| 32, 33 | Pass, all four. The one with a new version renames a file that no longer exists, so it shows little |
| 34 | Passes: 2,000 commits left etcd with 112 KiB. With the 140 s that the script allows, it made too few to tell, so it was given 420 |
| 35 | Both pass, with peaks of 627 MiB and 1,019 MB. One was adapted as for 16 |
| 36 to 41 | Pass: seven scripts, and the story of 37 |
| 43 to 47 | Pass: two scripts and seven stories |
| 48, 49 | Pass, all four. The first download still takes 7.8 MB, where one copy is 3.9 |
| 50 | Both stories pass, with 40 runs of the burst |
| 51 | **Still showed the bug** in the overload: 9 of 1,709 refusals spoke of an outage. In a second run, made alone for its record, none of 1,618 did. See [its entry](../bugs/bug-51-overload-was-called-an-outage.md). The two other scripts pass |
| 52 | Both stories pass |
| 53 | **Still shows the bug,** as its entry says: reads were refused for 18 s |
| 54 | Passes: 6,000 of 6,000 files stored, and the story |
| 55 | Open, and not run |
| 56 to 58 | Pass |
| 59 | The audit's `replica_acknowledgments` is kept, with 25 uploads traced to the disks |
| 60 to 64 | Pass, all six. That of 62 was given `--abandon-writes`, which its step now needs |

The scripts of bug 10 and one of 61 first failed to set their scenes, because they were given a TypeScript reader that had been built for the wire's version 2.
