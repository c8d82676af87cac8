# Bug 780: a dissent headed "Opinion by" was quoted with no remark

**Fixed.** Found by a tester, in a review made within the project, apart from the code. The last fix for [bug 523](bug-523-a-dissent-was-quoted-as-the-court.md) brought it in.

**How it showed.** Under `Opinion by Judge Holt, dissenting`, Quote no longer said "perhaps a separate opinion".

**Cause.** That fix took any `Dissent` or `Concurr` with a capital for a hint. A cover lists the other opinions so, after the court's, so it cut off everything from `Opinion by` on. That hid the older hints too.

**Fix.** Only that weakest hint is passed over after `Opinion by`.

**Test.** "A head that begins with “Opinion by” …" in `reading.test.ts`. We also compared the remarks with those of both earlier versions. None changed on 4,880 pages of real opinions, or on 62,407 other starts within them.
Of 2,460 made-up heads, each that had a remark in either version has one now.

**Cost.** A cover that lists `Holt, Circuit Judge, dissenting` after the court's opinion gets the doubt again.
