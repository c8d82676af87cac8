# Bug 601: repeating an upgrade discarded the copies from before it

**Fixed.** It was suspected in a review made within the project, apart from the code, and then shown by following the guide.

**Cause.** Since [bug 583](bug-583-a-second-upgrade-nested-its-copy.md) the recipe discarded any `data.before`. Repeated after an interruption, it so replaced the copy of each server that was upgraded already with one in the new format, which the old program refuses.

**Fix.** Once a copy is whole, the recipe notes in `copied-for` which release it was made for. It discards only a copy without that note, or one made for the release that is now being left. It stops if it cannot discard or copy.

**Test.** `repeating_an_upgrade_keeps_the_copies_from_before_it` was seen to lose all five copies with the earlier recipe. The test of bug 583 now upgrades to a program that gives another version, and also checks that the earlier copies go.

**Cost.** A longer recipe, and one more file. Two builds that print the same `--version` count as one release, so the older copy stays.
