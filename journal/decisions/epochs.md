# Only the tenant declares a loss

## The problem

Since [a cold cell waits for the register](cold-starts.md), servers that have come back from copies serve nobody. If the newer disks are really gone, somebody must be able to say so.
`recover-register` could not be that: with old copies and a lost register it would have brought the replaced versions back without a word, on one operator's say.
And devices, which [no longer forget](../bugs/bug-493-a-fork-behind-the-oldest-manifest.md), need a signed reason to let a snapshot go.

## The design

An epoch in the roster names the last snapshot that is kept. `tenant declare-loss` uses the two rosters that a revocation already takes: the first stops writes, and the second endorses what most servers then hold.
Servers drop a later head as they drop a thief's, also when they come back months afterwards. `recover-register` then lowers the register, and its reading releases the servers.

At first every other endorsement added an epoch too, so that no device was left refusing for good. But a rollback that nobody had noticed showed as a fork only until the next routine revocation, and then as a loss that a person could accept.
Since [heads are certified](certified-heads.md), revoking a librarian drops nothing that a device has seen, and adds none.

A new root key cannot do without: a thief of the old one may have listed servers of its own, which certify anything. We considered an epoch only for `replace-root --stolen`, but that would still excuse every earlier rollback.
So its epoch counts only for a mark that was taken under a roster which the new charter disowns. Any other device reports a fork until the tenant declares a loss.

## What was considered

A review made within the project attacked the design on paper before it was built.

| Option or attack | Outcome |
| --- | --- |
| One roster, with the snapshot that the servers hold | Run by mistake on a busy library, it would drop the writes that were acknowledged between asking and publishing. With two it drops none: `a_loss_that_is_declared_while_all_is_well_…`, over 12 seeds |
| The epoch releases a cold cell | The review: it lies in the roster, so every later copy has it too, and so has every migrated library. Only the register releases |
| Any epoch lets `recover-register` go ahead | The same fault. It must be a loss, declared by the very roster in force, of the very snapshot that the servers hold. A librarian commits under a new roster at once, so copies of that moment can be made only during the outage |
| Servers that were off come back with the lost branch, whose numbers are higher | The review proposed ordering every head by epoch and number. It was enough that a lost head no longer verifies: each head already names the roster that it was committed under |
| Servers drop whatever follows *any* epoch's snapshot | Wrong. Honest librarians go on committing during a revocation, past the snapshot that is endorsed. There only the revoked key's heads go |
| A librarian's own head shows that the register is right | Our first version took that. A librarian that has run on has signed the lost snapshot, so the command said that all was well while every server waited. Now the servers must hold it |
| The tenant's command sets the register itself | Not built. The tenant has no way to the register, and an operator's second command is what a stolen root key already takes |

## What it costs

A roster grows by about 40 bytes for each change of root key or loss. Writes stop while a loss is declared, and until `tenant publish` if that is interrupted.

## What a later review found on real processes

- **A librarian that had run on vouched for a register that went back with the disks.** Deleting the servers' asking librarians for heads had lost that. It now calls a register empty if it is behind what it has signed.
- **Five or six servers that ran on, but had missed a write, let `recover-register` go ahead on old copies.** We had counted only liars. It takes more running servers than can be silent and lie together.
- **A second loss could endorse a snapshot that the first had given up.** No node takes that roster, nor any that follows it, so the tenant was stuck for good. The command now refuses before it signs.
