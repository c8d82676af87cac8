# Bug 69: the planted bugs in settling were caught by a lucky seed

**Fixed.** `planted_bugs_in_settling_are_caught` searched 40 seeds for a stale read, and would have found none after about one change of timing in 13.

It now tells a story. An open reader is kept from all news, and reads each of three writes as soon as it is acknowledged. The same checker must report `Visibility`, and on every one of six seeds.
With either bug put in by hand it did so on 12 of 12, and with neither on none. The test no longer shows that seeds drawn at random can reach these bugs.

**Tried again.** A review made within the project, apart from the code, read the story, and did not run it with the bugs planted. It asks the same checker for the same violation, on every seed where one sufficed, and its twin without the bugs passes.

It was reported as a part of [bug 56](bug-56-tests-that-fail-by-chance.md), and older records call it by that number.
