# Bug 102: the TypeScript reader did not say which version it speaks

**Fixed.** Every call has `?wire=3`. This is the reader's share of the bug.

**The cause.** A front assumes a version for a call that names none. So a page of another release was misread, and never told that it is out of date.

**Tests.** "Every call names the version of its messages", in [`reading.test.ts`](../web/reader/test/reading.test.ts). The bug was found by reading, and had no case.

**Cost.** Seven bytes a call.
