# Bug 310: whoever read a used invitation could delete or redirect its server's card

**Fixed.** Found by reading. An invitation says that it is secret only until it is used. But a second card made with it had `enrol` delete the filed one, at any later time, so that `sign` refused.
And one with the server's own key and another address took the filed one's place without a word.

**Cause.** `enrol` cannot tell which of two cards is the operator's, and kept to that rule after the server had been put in service.

**Fix.** Once its server is in a roster, an invitation changes nothing. Any other card is refused, with the advice to ask the operator. Until then the old rule stays, since the first card may be the thief's.

**Test.** `an_invitation_changes_nothing_once_its_server_is_in_the_roster`, in `crates/lanternfold/tests/operators/disasters.rs`. Its first case was run by hand on the program from before the fix, which deleted the card.

**Cost.** A later change of address is made in the filed card, as the guide says, and not by enrolling again.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held.
