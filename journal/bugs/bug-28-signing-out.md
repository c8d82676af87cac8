# Bug 28: signing out left documents on the screen

**Fixed.** Every tab shows only "Signing out…" from the click on, and nothing can cancel its reload.

**The cause.** The page left the clearing to a reload. That waited up to 10 s for the provider, and a tab that was uploading asked whether to leave, which the next person could refuse.

**Tests.** "Signing out clears the screen before the provider has answered", in [`account.test.js`](../../testing/browser/account.test.js), seen to fail without the fix. The first case passes.

**Cost.** Signing out ends uploads without asking, in other tabs too. They had not been acknowledged, and could not have gone on without the key.

**Tried again.** A review made within the project, apart from the code, read the order of signing out in each tab, and found nothing.
