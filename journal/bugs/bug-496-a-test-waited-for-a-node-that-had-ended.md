# Bug 496: a test waited for ever for a node that had ended

**Fixed,** in the test. Why the node ended is inferred, and was not reproduced.

**How it showed.** In a whole run of the tests at `f3cfd38`, on a busy machine, the developers found `clocks.test.ts` still in its set-up after 15 minutes. It kills a relay and a librarian, and starts them again with wrong clocks.
The new librarian had exited in an orderly way, and its words had been thrown away. The same command then started on the same folder 12 times of 12.

**Likely cause.** The test waited only for the old front to close. A dying process can close that before its other port, and a node that cannot listen ends at once. 271 such restarts on starved cores did not show it.
Files that `libfaketime` had left behind under the same process id were tried, and did no harm as a pair.

**Fix.** The test waits until the old process has gone, and fails with the new one's words if that ends. A review made within the project, apart from the code, found it as strict as before.
