# Bug 2066: a rule that perhaps applies opens a shut box, though it gives no room

**Open,** as a part of [bug 1380](bug-1380-shown-words-were-taken-for-hidden.md). Found by a review of the fix of [bug 2036](bug-2036-a-box-that-perhaps-opens-was-lost.md), made within the project. The words of a box with `height:0;overflow:hidden` are shown if the sheet has, say, `padding:0` under `@supports`.

**Cause.** `changes_room` looks only at a property's name.

**No fix was tried.** Every release has shown the words of such boxes, and to undo the fix of 2036 would lose words that a browser shows.

**Test.** `known_bug_2066_…`.
