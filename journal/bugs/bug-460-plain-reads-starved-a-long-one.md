# Bug 460: plain reads starved a long one in the TypeScript reader

**Fixed.** It came with the fix of [bug 244](bug-244-a-starved-device-waits-without-limit.md), and gave no wrong answer.

**How it showed.** Found by a tester of the readers' fixes, in a review made within the project, apart from the code. Beside four loops of plain reads, a read of 16 slots was refused after 135 s, with the cores mostly idle.

**The cause.** The queue before the secret half had strict ranks, and four plain reads always had a step waiting. Reads of 4 slots, and so searches, could do the same to one of 16.

**The fix.** The oldest retrieval of several slots is never passed over twice in a row. Like the ranks, that follows only from the classes and the order of asking, which are public.

**Tests.** `a steady stream of reads of … does not starve one of 16 slots`, in `lateness.test.ts`, failed for both classes without the fix. In the first case the long read now took 2.7 s, and 1.8 s alone.

**Cost.** On a starved device, each of several plain reads that are asked for at once waits for a step of the long one, where they all waited for the same.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, saw all 8 long reads complete beside four mixes of others, within 14.1 s. Outages were refused within 2.3 s.
