# Bug 492: a new address of the sign-in provider let revoked people back in

**Fixed,** for revocations that the tenant's folder has a record of.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. After `tenant revoke --subject dora`, the tenant changed `issuer` in `sign-in.toml`, signed and published.
Dora could read and replace documents again.

**Cause.** A roster revokes a hash of the issuer and the subject, and the subject was kept nowhere.

**Fix.** `revoke --subject` first records the subject in `issued.toml`, and `tenant sign` revokes every recorded subject under the issuer that it signs.
Leaving the issuer out of the hash would have been simpler, but would have undone every revocation in force at the upgrade.

**Test.** `sharing::someone_who_was_revoked_by_subject_stays_out_when_the_provider_moves`.

**Cost.** `issued.toml` holds those subjects in the clear. A revocation by an earlier version, or one made after the backup that a folder was restored from, must be repeated before `issuer` changes, as [the guide](../../docs/web.md) says.
If another provider gives the same subject to somebody else, the tenant must take it off the list first.
