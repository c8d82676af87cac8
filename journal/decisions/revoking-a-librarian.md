# Revoking a librarian

Devices no longer forget at a revocation: see [provable history](provable-history.md) and [epochs](epochs.md).

## The problem

A review of `8ac5056` gave a revoked librarian's key to one server. That server attested to a head numbered 2^60, and 19 of 20 devices stored it
and never read again. Servers that restarted stored it too, and `recover-register` wrote it into the register. The same review found that
writers did not find a new librarian once the old one was gone.

## What we had believed

- **That a librarian's signature must stay valid for ever,** because the newest head may bear it. That is true of one head. We let it cover all heads.
- **That the harm was small and local.** The threat model said that a thief could keep "that one" reader from working. But a pin takes the highest of
  21 heads, so one server reaches most readers through honest relays. And a stored head never goes down, which turned one lie into a lasting outage.
  The test for `36770ff` tried only the path that it had mended, a query to a running server.
- **That writers learn of rosters as readers do.** Readers learn from pins. A writer never pins, and asked only the librarian that was gone. `put` and
  `rm` also ignored the roster that the device had saved. Our test of changing machines never replaced the librarian.

## The options

Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| A revoked key's heads are simply invalid, and another librarian signs the newest again | With one librarian, every retrieval stops until a new one runs. Its register is usually lost with it, and recovering that needs a valid head. |
| The revocation names the last number that the key may sign | The tenant must choose the number before the servers shut the key out, so a write acknowledged in between is lost. And the thief can sign a second head with that number, which readers report as a fork. |
| Believe any head that 5 servers attest to | Every pin, query and start gains a second rule, and a thief who reached all servers before the revocation has 40 witnesses. |
| **Two rosters: first shut the key out, then endorse what the servers hold** | Costs a second round of publishing, and a new download of the catalog on every device. |

Once 34 servers have the first roster, the librarian can acknowledge nothing more. So whatever the tenant then learns from them is final, and there is no
race. The second roster takes the librarian off the list, after which the old rule for heads rejects its signature with no new case, apart
from the one endorsed snapshot. It also means that a dead librarian can at last be removed.

## What it took

- **The tenant cannot go by heads,** since all 40 may be forged. It asks which snapshot each server has applied. A server that restarts
  with a forged head applies nothing, so each head's file now also holds the last snapshot applied. We first thought of taking the newest manifest on
  disk instead. That may be staged on only a few servers, and endorsing it would have lost data.
- **A `Publish` that was waiting** when the first roster came could have been acknowledged after the tenant asked. A server checks the signer again before it replies.
- **A device forgets its catalog at each endorsement,** not only when its stored head is void. A forged head one above the newest is soon overtaken by an
  honest one, and then looks like a fork for ever. The price is the index again for each device, about 4.5 MB at 400,000 documents.
- **`recover-register` never stores a snapshot that the servers do not hold,** revoked or not. A register that a thief wrote to directly must be emptied by hand:
  lowering a register automatically would also hide a library that had lost its disks.
- **A writer asks others for the roster** while it writes, at most every 10 s and again after a failure. It asks 5 servers, or the relays if it is a page.
  It takes no receipt from a librarian that turns out to be revoked.

## Tests

`servers_and_devices_that_stored_a_forged_head_recover_once_its_key_is_revoked` and `a_forged_head_is_not_written_into_the_register` run real processes, and
both failed before the change. The simulation has a revocation that races with commits, and the server that attests to the forged head.
`web/reader/test/revocation.test.ts` does the same to the reader and the writer in TypeScript.
