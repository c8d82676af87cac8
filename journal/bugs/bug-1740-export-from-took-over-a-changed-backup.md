# Bug 1740: `export --from` took over a changed backup, and called it verified

**Fixed.** Found by a test of the operator's tools, made within the project. It is a relative of [bug 1029](bug-1029-a-forged-backup-passed-its-hash.md). A document of one export was changed, with its hashes. The next export had it too, under a hash file that was rightly kept in a safe.

**Cause.** The files were checked only against the earlier export's own lists.

**Fix.** An export gets `history/seal`: the hash of `index.jsonl.sha256`, sealed under the staff's key. `--from` takes nothing from one whose seal does not fit. It warns, and fetches everything.

**What failed.** Under the newest generation, an export and a salvage of one snapshot differed in their seals, which a test noticed. It is now the first.

**Test.** The case 1740.

**Cost.** The first `--from` after the upgrade, or from a migration's export, fetches everything.

**Limits.** A former admin can make a seal. To take only the newest generation's would have every revocation cost a whole export. Nor does it help against somebody who changes either folder while the command runs.
