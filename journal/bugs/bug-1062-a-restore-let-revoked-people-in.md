# Bug 1062: a library that was restored from an export let revoked people in

**Fixed.** Found by a review of the tenant's work, made within the project, on real processes. Somebody whose subject was revoked signed in to the restored library, and read.

**Cause.** An export had no revocations, and the first roster began with none.

**Fix.** The cover has the roster's revoked keys, and `tenant sign --from` and `up --from` put them into the first roster. A node with a revoked key is refused. Removals from collections held already, since a restored library has no members.

**Test.** `a_restore_keeps_the_revocations_and_the_time_for_versions_and_takes_no_changed_list`.

**Limits.** A roster has only a hash of each subject with its provider's address, so the export's revocations do not follow a provider that moves. An older export has none. The command says so in both cases.
The first cannot be mended from the export, since a subject does not follow from its hash. Nodes could try each subject under the former address too, but that takes a further field in rosters and exports, and has not been built. `known_bug_1062_…` shows it.
The second cannot be mended at all: such an export is the same whoever was revoked.
