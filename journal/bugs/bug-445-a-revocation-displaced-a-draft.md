# Bug 445: `publish` exited with 0 without the change that had been signed

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. The tenant signed the retirement of a cell, revoked a person, published, and switched the cell off. It was still in the roster, so every write was refused.

**Cause.** A revocation goes out by itself, on purpose, and its roster takes the draft's place. Nothing said so.

**Fix.** `sign` notes its roster in `tenant/intended`. While that is neither the draft nor published, `revoke` and `replace-root` warn, and `publish` does its work and then exits with 2, saying to sign again.
Signing the draft again unasked was rejected: it would go out with whatever finishes an interrupted revocation.

**Test.** `a_draft_that_a_revocation_displaced_does_not_pass_for_published`, which fails without the fix. The first case now passes.

**Cost.** One more file in the tenant's folder.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. The note then held only a version. A damaged one stopped `revoke`, and another roster of that version passed for it. It now holds the roster, and is only compared.
