# Bug 1585: a signature hid the name under it

**Partly fixed.** A review of the fix of bug 1057, made within the project, suspected it. A wavy flourish across a typed name took that name out of a PDF's text.

**Cause.** A scribble takes three strokes over a letter, but each short step of one curve counted as a stroke.

**Fix.** A stroke lasts until the pen is lifted or turns back. It costs nothing.

We tried a model of the rule on 100 random curves of each kind, drawn right across type of 11 points. So many hid some letters, before and after:

| Pen, in points | Flourish | Looping signature | Scribble |
| --- | --- | --- | --- |
| 1.5 | 0, 0 | 1, 1 | 100, 100 |
| 2 | 0, 0 | 26, 4 | 100, 100 |
| 3 | 52, 0 | 78, 22 | 100, 100 |
| 4 | 96, 0 | 88, 66 | 100, 100 |

**Test.** `a_signatures_flourish_does_not_hide_…`.

**Then.** A PDF in which a pen has hidden letters counts as partly read, so an upload and `is:scan` tell of it. That marks those that were scribbled on purpose too. The test is `a_pdf_counts_as_partly_read_if_a_pen_…`.

**What is left.** Close loops of a thick pen are a scribble, whoever meant them, and the words under them are not found. `known_bug_1585_…` shows it.
Its strokes are those of a scribble, which must hide its words. Ink's colour was weighed as a sign, and rejected: people scribble in blue too, and the worse mistake is to publish what was struck out.
