# Bug 426: a librarian that was paused with the file register's lock stopped all writes

**Fixed.** Found by a tester of the promises on real processes, in a review made within the project, apart from the code. Only `up --librarians 2` shares a file register.

**How it showed.** The first librarian was paused again and again until it was caught with the lock. The second then refused 5 of 5 puts.

**Fix.** There is no lock. A swap writes its draft, removes every other swap's draft, compares the register, and renames. Of two swaps, the one with the earlier draft has either renamed it before the other compares,
or finds it gone and begins again. A read syncs the folder afterwards, so that nothing is acted on that a power cut could take back.

**Tests.** `a_librarian_that_is_paused_in_its_swap_holds_up_nobody_and_does_not_win_afterwards` holds the old lock too, and cannot be built without the fix. `of_librarians_that_swap_at_once_exactly_one_wins` guards the swap.

**Cost.** A swap that loses now writes and syncs a draft. The file is the same, but an earlier program must not share it with this one, since they do not exclude each other.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. Of 306 puts with 3 librarians, paused or with delayed renames, none failed, was lost or was applied twice.
