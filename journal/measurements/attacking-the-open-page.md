# Attacking the open page

This is a review made within the project, apart from the code, at `e56cc38`. The page had just begun to follow the library, to leave queries
with a relay and to settle its uploads. The review took under an hour. It read the code, and wrote a test for each fault, which failed before the fix.
**The tests show that a channel was open. Nobody measured how well it tells two documents apart.**

## What was found

| What we had believed | Why that was wrong | Now |
| --- | --- | --- |
| The quiet covers the drawing | It began when the last fold came. A relay may send 192 sums in place of 37, and for 16 slots unmasking those took 0.48 to 0.64 s in place of 0.16 to 0.27 s (three runs, Node, one busy machine). The pause for decoding is as long again. So the quiet could be over before the drawing began | It lasts until the document is handed over, and its whole length from then |
| Nothing can be learnt of work that is done during a quiet | A request was written when it was ready, and only its sending waited. It held `time_left_ms`, to the millisecond. So a relay could let a reply go during the drawing, and read afterwards how long the reaction had taken | The clock is read when the attempt begins, and rounded |
| An idle page sends only at ticks that are drawn by lot | A call that is 300 ms late asks its front for signs of life. A relay that held its news for under 2 s and answered those with 404 got one every 100 ms, from a timer of fixed period, and was not blamed | Calls that nobody waits for ask for none. For the others the period is drawn by lot |
| A device accepts no history that leaves out a head it has seen | Heads that other tabs had stored were read only when pinning, and news comes without a pin. After a restore from a backup, a tab that had slept followed the new history past another tab's snapshot, and its next pin had no manifests left to check | The stored head is read before any manifests are taken |
| The page replaces a document only when asked to | Four files go at once, so two of one name both found it free. Dropping two folders is enough, since files are named by their paths below each | Changes to one name go in turn |
| One `Settle` for the highest snapshot serves all who wait | The highest was never forgotten. After one false receipt, no upload of that visit was acknowledged | Each call starts anew |
| A writer believes no revoked librarian | That was checked for a receipt, but not for the answer to `Settle`, which is now the acknowledgment | It is checked for both |
| A revocation frees a device of a thief's head | The head was checked after the pin, and stored after a wait for news. A relay that let the new roster arrive in between had the void head stored under it, for good | It is checked at the moment of storing |

Three of these have one cause. The quiet and the ticks rule *when a request leaves*, and we had not asked what else carries time: a field in the request,
the start of the quiet itself, and a timer in a lower layer.

For the quiet, a longer fixed time would also have worked on this machine. It would hold up other tabs after every plain opening, and still be too short on a slow device.

Two tests had gone wrong with the new retrieval. One expected a forged pin to fail a `get`, which now passes the forged head over, so it has a refresh store that head.
The other waited a second for each of 300 writes to settle.

## What was left

These were found by reading, and are in [the threat model](../../docs/privacy-in-a-browser.md#readers-in-a-browser).

- A tab that outlives `lanternfold open` trusts whoever listens at that address next. Ending the page at its first failed call would not do, since the
  other user can be listening by then. The room would have to sign its replies with a secret that is in no request.
- A relay can make its own turn of a long retrieval miss the deadline. It could as well spoil that turn with rubbish.
- We had written that a relay does not see a tab close. Since the page follows the library, it does.

## What was tried in vain

By reading alone: having pads aimed twice, through retrievals that begin together, a set that is parked at two relays, a change of roster or a step
that is abandoned; hiding an acknowledged upload with old news or a pin that comes late; making a reply throw an error that failover does not catch;
getting a header, a redirect or a script through either host; using a pass or a renewal at another node or with another key; and reaching `open` from another site.
