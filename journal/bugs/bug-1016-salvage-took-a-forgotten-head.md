# Bug 1016: `salvage` lost an acknowledged write, and said "verified"

**Fixed.**

**Who found it.** A review of earlier reports' leads, made within the project.

**How it showed.** A site went dark when only its server had a head. The number was given to another commit, which was acknowledged. `salvage` of all 40 folders took the forgotten one.

**The cause.** Of two heads with one number it took the last that it had read.

**The fix.** It takes the one that more servers have, if those are more than a write can do without. Otherwise it refuses, and names both groups of folders. The commoner alone would not do:
among copies of different ages, the forgotten head may be the commoner.

**The test.** `of_two_snapshots_of_one_number_one_is_taken_only_if_the_other_cannot_have_been_acknowledged`.

**The cost.** In the undecided case the tenant must salvage twice, and compare.
