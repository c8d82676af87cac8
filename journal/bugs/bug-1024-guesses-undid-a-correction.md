# Bug 1024: syncing an unchanged file undid a clerk's correction

**Fixed.** Found by a review of the clients, made within the project. A clerk took a wrongly guessed docket number off, and a `sync` from a device with no note of that file brought it back.

**Cause.** The librarian guessed again from the same bytes, and counted the guesses as new details.

**Fix.** `Put::details_as_repeat` drops fresh guesses when the bytes are the same: for one put of many, even if its list adds another detail, and for a single put if somebody has given the document any detail.

**Tests.** `the_same_bytes_do_not_bring_back_a_guess_that_was_taken_off` and `sync-undoes-corrected-details.py`.

**Cost.** To have stored documents guessed at afresh takes `--clear-details`.
