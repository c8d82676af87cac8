# Fetching a roster over a long or slow line

## The problem

Each wait for a roster is short, from 0.1 to 2 s, since any lying server can claim to have one. The call ended with the wait. So a distant device learned of a new librarian late or never ([bug 801](../bugs/bug-801-a-distant-device-never-got-the-roster.md)).
After a change of root key with 19,000 credentials the roster has 611 KB, five copies of it shared the line, and at 5 Mbit/s none ever came ([bug 802](../bugs/bug-802-a-large-roster-on-a-slow-line.md)).

## The design

The waits stay as they were, but [the call goes on](../../crates/client/src/network/roster_fetch.rs) until the client is closed, and the next try finds the roster there.
A device asks several nodes at once only for a roster of up to 16 KiB. A longer one is downloaded from one node at a time, in the order in which they offered it. The others begin too if the line has been idle for 2 s, or after 30 s.
An operation that would otherwise fail waits for the download, if more nodes than can lie have offered it.

## What was considered

| Option | Outcome |
| --- | --- |
| Longer waits | Each liar would hold every read for longer, and the copies would still share the line |
| Ask for the version first | One more round trip for the usual roster of a few KB, which is what bug 801 lacked |
| Keep the credentials in a blob that only nodes fetch | The roster would be small again, but revoked keys make it grow too. Every node, folder and command that passes a roster on would need a second file |
| Hashed chunks, from any node | The tenant does not sign their list, so a liar's list is as good as any until the end. A limit on each chunk is then only a floor on the rate, which the line's count of bytes gives already |

## What it gained

On the simulated clock, at 1 Mbit/s, where 611 KB take 4.9 s: the first read completes in 5.7 s through relays and 5.8 s without, and the roster comes once. A write does not wait for it, and takes 1.6 to 2 s.
The two tests that were expected to fail have short rosters, so they show what letting the call go on gains by itself.

## What is left

A hostile node that is asked first, and sends filler at 16 KiB a second or more, holds the download for 30 s. The first read then fails, and a command begins anew at its next run, with another node first.
