# Bug 650: a paused librarian used up the days for restoring

**Fixed.**

**How it showed.** Found by a tester, in a review made within the project, apart from the code. Versions were kept for 35 s, and the only librarian was paused for 40 s after an `rm`.
It erased the version as soon as it resumed, though nobody could have restored it meanwhile. The [guide](../../docs/undoing.md) says that an outage does not use up the days. With the librarian killed instead, the version was kept.

**The cause.** A librarian stopped counting the library's age only when a turn of its failed, and one that is paused takes no turns.

**The fix.** It looks at the age with every commit, and every second when idle. Of the time between two looks, at most 12 s count, which is as long as a writer waits.
Such a gap is cut short and not left out, or a library whose commits were all slow would never erase anything.

**Test.** `a_version_is_not_used_up_while_the_librarians_are_paused`, in the simulation, was seen to fail without the fix. It also checks that the version expires afterwards. The first case now passes on real processes.

**Cost.** Each pause still uses up to 12 s. If a commit takes longer than that, versions are erased later by the excess. Commits are sized to be staged in 2 s. No format changes.
