# Bug 1056: `--exclude` missed accented letters, and published or deleted those files

**Fixed.** Found by a review of the clients, made within the project. `muñoz` did not exclude `MUÑOZ/`, nor `Pe?a` `Peña`. A link to an excluded folder got past it too.

**Cause.** `globset` matches bytes, and folds only ASCII. A link was judged by its own name alone.

**Fix.** `put/exclusions.rs` runs the pattern's expression over letters, with Unicode's cases, and once more with both sides in one case, for `ß` and the Turkish `İ`. The `glob` crate matches letters, but lacks `{a,b}`, which would then have excluded nothing in silence.
The three commands share one walk, in `put/folder.rs`, which also judges where a link leads. Documents below such a link are not deleted.

**Tests.** Those of the two files, and `exclude-misses-accented-capitals.py`.

**Cost.** None that was noticed.
