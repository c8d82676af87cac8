# Bug 2050: Node refused a burst of puts late

**The regression is fixed.** Found by a review of the fix of [bug 1800](bug-1800-a-starved-node-reader-spirals.md), made within the project. With 7 servers down, 400 puts at once were refused after 9.3 to 10.5 s, where it had been 3.9 to 5.1.

**Cause.** A write's patience left out the time in which its thread was held up. The burst's own tries held it up, and so bought themselves more tries.

**Fix.** Only silence is excused. Once a librarian has said no, the write goes by the wall clock.

| Puts, on four busy cores | Before the fix of 1800, s | Now |
| --- | --- | --- |
| 200 | 5.2, 3.8, 3.7 | 5.4, 3.6, 3.6 |
| 400 | 7.1, 4.1, 4.0 | 6.8, 4.7, 4.4 |

**What is left.** A starved thread still misses the 5 s, as it did before. Another library was starting on those cores during the first runs.

**Test.** The case 2050, whose verdict depends on the machine.
