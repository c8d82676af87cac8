# Bug 1724: mail lost recipients, a body or a message

**Fixed.** A review of ordinary files, made within the project, found it.

| What was lost | Cause | Now |
| --- | --- | --- |
| All `To` lines but the last | The parser gives one | All lines of each kind of address are read |
| A text beside an empty page | Only the page was read | The text is read if the page gives no words |
| A mailbox's draft without a sender | A message had to have `From` | A mail's other headers do too |

**Test.** `mail_keeps_every_recipient_…` in `crates/formats/src/tests/shown.rs`.
