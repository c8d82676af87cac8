# Bug 1310: a purged version came back as `older` from old copies

**Partly fixed.** It came with the fix of [bug 1007](bug-1007-give-up-erased-what-old-copies-held.md), and was found by reading that.

**How it showed.** Most disks went back to copies from before a purge. Between the purge and the loss the name was stored again, and then replaced or deleted. `export` then saved the purged
version in `older/`, and `give-up` kept it for `restore`.

**The cause.** The commits between the copies and the present are unknown. A later version on the list was taken to show that the name was replaced, and not purged.

**The fix.** The newest catalog [marks each name that was purged](bug-1054-a-sync-undid-a-purge.md). Beyond a gap, a marked name's changed bytes, and its text's, are used only if a version from before
the copies is still listed, which a purge since would have taken off.

**The tests.** Those of `gather/past/trail.rs`, and `1310-a-purged-version-returns-from-copies.py`.

**The cost.** A mark does not say when. A name that was purged and stored once before the copies, and replaced in the gap, is `lost` where it could have been `older`. `salvage` of the copies alone has it.

**What is left.** An earlier release's purges have no marks until a folder or a table is first stored after the upgrade. To treat every name as marked until then would erase the older versions of documents
that nobody purged. `known_bug_1310_a_version_that_an_earlier_release_purged_without_a_mark_stays_out` shows it.

No rule can be right there. Take one history in which the name was purged, stored and replaced, and one in which two other names were stored and it was replaced. The old copies are the same in both, and the newest catalog lists
one version of the name under the same entry. Only the log's pages since the copies differ, and those were lost with the disks. Reading the log during `give-up` would therefore not help.
