# Bug 2039: `give-up` wiped the last copy of what it gave up

**Fixed, by undoing its cause.** Found by a check of the fix for [bug 1744](bug-1744-an-expired-version-stays-in-copies.md), made within the project. No release had it. With `restore_days = 0`, servers erased a given-up stripe from every `data.before` within 30 s, and `salvage` no longer gave it.

**Cause.** That fix took the commit for a deletion whose time was up at once. Sparing that one commit would not do, since the next replacement cleared the same files.

**Fix.** Only a purge clears copies again, and bug 1744 is open.

**Test.** The case 2039.
