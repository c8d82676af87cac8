# Mistakes of tenants and operators

## The problem

A review of `8ac5056` followed "Replace a machine" for six servers, three times, and left out only its last line, the wait. Every command succeeded, and with
1 GB on 8 cores, 137 and 42 of 167 stripes were lost in two runs. It also found that `tenant init`, which we advised when `tenant.toml` was missing,
overwrote `library.toml`.

## What we had believed

- **That a limit of 6 new servers for each roster made replacing safe.** It bounds one roster, not three in a row. `publish` counted the servers that ran,
  because we were asking whether writes could go on. We never asked whether the documents would still exist.
- **That a tested guide is a safe guide.** The tests ran each recipe exactly as written, on a library so small that every rebuild won its race.
  The recipes began with `rm -r`, which no refusal can undo.
- **That `publish` noticed a tenant's folder from an old backup.** It noticed one that signed a version which the nodes already had. One that signed twice
  overtook them, and its roster let a revoked reader in again. We found this by reading, while looking for relatives of the first fault.

## What was chosen

| Option | Verdict |
| --- | --- |
| Say more firmly that operators must wait | No. Forty operators cannot see each other's plans. |
| `publish` waits until the new servers are whole | No. They cannot fetch anything before they are in the roster. |
| Always require 34 servers that hold the data | Not alone. A library that has lost 10 disks could then never replace them. |
| **Require 34, or 24 and the tenant's word (`--gone`) that the old disks are lost** | Chosen. `--gone` does not count while any of the old servers still answers. |
| **`node discard` in place of `rm -r`,** as a recipe's last step | Chosen. It makes the same count, so it also guards the recipes that need no new roster. |

Neither command can stop an operator who deletes a disk by hand. Two who discard at the same moment may each count the other's server, which the 10 servers
between 34 and 24 allow for.

## Trying every recipe

[`mistakes.rs`](../../crates/lanternfold/tests/operators/mistakes.rs) takes the recipes from the guide, and runs each with every step left out, with every step done twice,
and twice as a whole. It stops at the first refusal, as a person would. Then it kills everything, starts whatever disks are left, and requires an export to
equal what was uploaded. To be quick it uses 9 servers, of which any 3 hold enough. Setting up and importing are only repeated on a library that has begun,
since a slip before that has nothing to lose.

With the old last step of "Go back", `rm -rf data.after`, it found two losses that nobody had reported:

- Without the wait, all servers went back to their old copies before any had caught up, and the newer ones were deleted.
- Without the `stop`, the servers went on answering from memory while their folders were swapped and deleted. They looked whole until they were restarted.
  Our first `node discard` would have been fooled too, so it now refuses a folder that a running server holds.

The test cannot make a rebuild lose its race, so the review's own case is a test on a paused clock: `servers_are_not_replaced_while_earlier_replacements_hold_nothing`.
