# Bug 2102: earlier versions of long documents take up to 17 times the disk that they count for

**Open.** Found by a test of the core, made within the project. Scans of 270 KB were replaced until an archive of 40 MB was full. Each server's disk had grown by 32.8 MB, where the guide said 1.7. Full disks stop writes, and lose nothing.

**Cause.** A kept long version has a row of its own. That fills only as many of a stripe's 24 seats as it has slots, but at a whole slot's width. The archive counts only its stored length.

**No fix was built.** These were considered:

| Way | What stands in it |
| --- | --- |
| Count what the row takes | An archive that is within its limit could be far beyond it after the upgrade, and refuse every replacement and deletion. Librarians of two releases would disagree on that |
| Code a kept row narrowly, over all seats | It is a new stored format, and the row could no longer be kept or restored without coding it again |

**Test.** The case 2102 shows it.
