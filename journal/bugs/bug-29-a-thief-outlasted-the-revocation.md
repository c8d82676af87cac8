# Bug 29: a librarian's thief stopped the library past its revocation

**Fixed.** Each of the known ways now ends with the revocation, or with `give-up` after it. What a thief really destroyed stays destroyed.

| What the thief commits | The cause | The fix |
| --- | --- | --- |
| Another commit for each server | No snapshot had 5 votes, so none was endorsed | Those that are furthest on are counted for their ancestors, a step at a time, up to 1,024 steps |
| Slots outside the library, or a name that leaves without its slot | Every honest librarian indexed by them, and aborted | Seats follow from the catalog alone. Such a name has none, and can be deleted |
| A stripe whose pieces exist nowhere | [Bug 3](bug-03-a-lost-stripe-stopped-everything.md) | `give-up` |
| A stripe that is no codeword, or not what its digest says | No server can tell from its own piece | `give-up --read-all` finds it. Some hundred choices of its pieces are tried, and if one matches the digest nothing is lost |

Stepping back passes over no acknowledged write: at that snapshot 30 honest servers count for it, and it is chosen.

**The tests** are in the simulation's `stolen_librarian.rs`. Those of the first two rows were seen to fail with their fixes taken out; the others need the new command.
They are the first case's, but that the hollow stripe is given up where that purged its names one by one, which is still refused.

**The cost.** A revocation that finds no agreement takes a round of calls for each step. **Not tried:** a thief who
also makes servers forget the manifests that lead back.

**Tried again.** A review made within the project, apart from the code, found [three more ways](bug-202-a-thief-aborted-servers-and-stopped-giving-up.md) by running. By reading, liars cannot make the stepping back
pass over an acknowledged write, and the scan takes pieces of any length. A volume that was coded wrongly could not be given up, which [is fixed](bug-03-a-lost-stripe-stopped-everything.md).
