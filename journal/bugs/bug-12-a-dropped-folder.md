# Bug 12: one unreadable entry lost the rest of a dropped folder

**Fixed.** A file or folder that the browser cannot read gets a row that says "Not stored", and all the rest is uploaded.

**The cause.** An error from reading an entry ended the handler of the drop, so that folder and all after it were never mentioned, under "1 of 1 change acknowledged".

**Tests.** "What cannot be read in a dropped folder is reported", in [`writing.test.js`](../../testing/browser/writing.test.js), seen to fail without the fix. Only Chromium lets a test drag real files. The first case passes.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, read the handling of a drop for other entries that could end it, and found none.
