# Bug 202: a librarian's thief could still abort servers for good, or leave what could not be given up

**Fixed.** Three more ways of [bug 29](bug-29-a-thief-outlasted-the-revocation.md).

| What the thief commits | What happened | The fix |
| --- | --- | --- |
| Empty pieces, or pieces of unequal lengths, that some servers do not get | Those aborted as they rebuilt theirs | Such pieces rebuild to nothing, and `give-up --read-all` ends the stripe |
| A spoiled stripe, and a hollow one over it | `give-up` took the spoiled one for out of reach, every time | It passes over what cannot be decoded, in volumes too |
| A hollow stripe of any width | It was coded anew at that width, which can be more than a librarian's memory | No wider than a slot |

**The tests** are `pieces_of_odd_lengths_abort_no_server`, `a_spoiled_stripe_behind_a_hollow_one_does_not_stop_giving_up` and `a_stripe_is_coded_anew_no_wider_than_a_slot`.
Each was seen to fail without its fix. The fixes cost nothing.

**Tried again.** A review made within the project, apart from the code, read the other lengths that a thief chooses, of volumes and of earlier stripes. Each is held against the pieces before anything is made of that size. That held.
