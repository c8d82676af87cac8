# Bug 1820: `sync --exclude` with a whole path excluded nothing, in silence

**Fixed.** A review of the clients, made within the project, suspected it. `sync /srv/matters --exclude /srv/matters/sealed` published the sealed folder, and exited with 0.
So did `matters/sealed`, a name with the prefix, `a//b`, `a\b`, a pattern with a carriage return at its end, and an empty one.

**Cause.** A pattern was read in one way, as a path from the folder's top, and nothing asked whether it could match.

**Fix.** `Pattern::all_of` gives every meaning: unless the folder has that very path, a start that leads to the folder, or matches the end of its path, is taken off, and so is the prefix. A path from the disk's root is also followed through links.
A pattern that is left with no meaning is refused before anything is read.

Refusing every pattern that matches no file was rejected, since `*.bak` rightly matches none on most nights. So was refusing paths outside the folder: `/tmp` is a sound pattern from the top.

**What failed.** A review of this fix found two faults before it was released. Bug 1870: further meanings left out nearly everything, since `*\?*` was also read with a slash, `* ` was trimmed, and `matters/*` lost its start.
Now a space or a backslash beside a wildcard is meant, and no further meaning is the whole folder. Bug 1871: `/srv/**/sealed` lost its `**`, and `matters/sealed` worked only from the folder above.
Mending that let `archive/**/*.txt` mean any folder below an archive (bug 1878), so such a start must now lead there from where the command runs.
So `sync archive/matters --exclude 'archive/**/*.txt'` still leaves out every text, as a shell would read that pattern. `known_bug_1878_…` shows it.

**Cost.** `sync a --exclude a/b` now also excludes `b` at the top while there is no `a/a/b`. A script that passes an empty pattern now fails. A misspelt name still excludes nothing, which `--dry-run` shows.

**Tests.** The case `1820-…`, `a_pattern_means_its_folder_…`, `a_pattern_may_begin_with_…`, and `no_link_is_followed_through_an_excluded_one`.
