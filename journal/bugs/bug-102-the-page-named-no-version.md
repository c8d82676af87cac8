# Bug 102: the TypeScript reader did not say which version it speaks

**Fixed.** Every call has `?wire=3`. A call that names none is of version 2, and is told to upgrade.

**The cause.** A front assumes a version for a call that names none. So a page of another release was misread, and never told that it is out of date.

**Tests.** "Every call names the version of its messages", in [`reading.test.ts`](../../web/reader/test/reading.test.ts). "A front says which wire versions it speaks", in [`sign-in.test.js`](../../testing/browser/sign-in.test.js), now has the first case: a call that names none.

**Cost.** Seven bytes a call.

**Tried again.** A review made within the project, apart from the code, read where calls are made. All go through the one place that names the version.
