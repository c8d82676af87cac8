# Bug 2066: a rule that perhaps applies opens a shut box, though it gives no room

**Fixed.** It was a part of [bug 1380](bug-1380-shown-words-were-taken-for-hidden.md). Found by a review of the fix of [bug 2036](bug-2036-a-box-that-perhaps-opens-was-lost.md), made within the project. The words of a box with `height:0;overflow:hidden` were shown if the sheet had, say, `padding:0` under `@supports`.

**Cause.** Only the name of such a rule's property was looked at.

**Fix.** Its value counts too, by the test that a rule which surely applies must pass. Any value that is not known to give no room still opens the box, so no shown word is lost.

**Test.** `a_rule_that_perhaps_applies_and_gives_no_room_opens_no_box`.
