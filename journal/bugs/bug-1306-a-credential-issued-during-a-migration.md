# Bug 1306: a credential that was issued during a migration outlived `revoke`

**Fixed.** Found by a review of the operators' tools, made within the project. The guide's own steps replace the tenant's folder by an earlier copy, which has no record of it.

The cause, the fix and its cost are those of [bug 1061](bug-1061-a-removal-from-a-backup.md). **The test** is `migration-forgets-a-late-credential.py`.
