# Bug 1520: a declared loss reopened a collection to a leaver

**Fixed.** Found by a review of removals, made within the project. The disks went back to before a removal had sealed her collection afresh. After `declare-loss` and `tenant publish` her kept keys opened it, and nothing said so.

**Cause.** The tenant's folder forgot a collection once it was sealed afresh.

**Fix.** It notes the snapshot. An epoch that keeps less marks the collection again, `declare-loss` says so, and `tenant publish` or the next roster seals it afresh. `declare-loss` cannot, since the register has yet to be recovered.

**Test.** The case 1520.
