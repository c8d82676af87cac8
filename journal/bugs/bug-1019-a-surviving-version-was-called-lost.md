# Bug 1019: a surviving version was called lost if its replacement was long

**Fixed.**

**Who found it.** A review of the operators' tools, made within the project.

**How it showed.** A document was replaced by a long one, and 17 disks went back. `export` left the first version out of `older/`, and `give-up --yes` erased it.

**The cause.** The search stopped at the present stub, which the catalog has. Nothing was sought for the names of a lost row.

**The fix.** A long version is found only if a row that has it can be read, and otherwise the search goes on. The names of lost rows and of lost stripes go through the same search.

**The tests.** `operators/lost_disks`.

**The cost.** None beyond reading what is found.
