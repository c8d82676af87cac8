# Bug 1901: with a dead name server, the first `status` reports an outage that is none

**Open.** Found by a test of the promises, made within the project. Every node was up, and the first of the relay's two name servers went silent. In 3 of 3 runs the next `status` called every librarian down, and exited with 4. Later ones were right.

**Cause,** by reading. The relay makes the survey, and has never looked the librarians' names up. That takes 5 s, and a survey has 1.2.

**No fix was tried.** A node must not wait for names, or one operator's silent name server would hold up every survey. A relay could look all names up when it takes a roster.

**Test.** The case 1901, which is expected to fail.
