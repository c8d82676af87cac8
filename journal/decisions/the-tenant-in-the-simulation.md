# The simulation runs the tenant's own commands

## The problem

The simulation had its own `publish`, two versions of revoking a librarian, and one each of declaring a loss and replacing the root key. They signed rosters and offered them in the right order, but made none of the commands' checks.
So no draft, no refusal to publish and no repeated command had ever met a fault drawn from a seed. The imitation of `replace-root` even read the nodes' memory to learn what a thief had done.

## The design

The commands take connections and new root keys from a trait, `Surroundings`. The simulated tenant has a real folder, made at its first command, and repeats a command that falls short, as the messages advise.
The checkers learn of a roster when the command next makes a link, which is always before it offers that roster. So the product needs no hook.

| Option | Outcome |
| --- | --- |
| Putting the folder on the simulated disk | Not done. It would test power cuts at the tenant, but every file of the folder would need the trait. Tests with real processes interrupt the commands |
| Issuing every credential through the folder | Each rewrites and syncs the whole record, and most runs need no tenant. They are signed directly, and issued in the folder before the next command, which gives the same bytes |
| Interrupting a command by dropping it | Stories need to stop between two rosters exactly, so `publish_one` and `endorse` are public, and `publish` is just those |

## What it showed

- Simulated nodes had never started from a draft, and their harness could not.
- One story published a roster that the real command refuses, with too few servers left. It now hands that roster out itself, as do the stories of nodes that cannot store one.

## What is left

Cards, invitations and the first roster are not simulated.
