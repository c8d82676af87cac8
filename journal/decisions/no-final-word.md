# No one relay's word is final

[Retries without a deadline](retries-without-a-deadline.md) has since replaced the plan, the deadline and the check of an outage.

## The problem

A review made within the project, apart from the code, ran a relay that told every reader that its credential was revoked.
All of 20 reads failed, with two honest relays up, and they went on failing after the tenant had removed that relay. It also
saw the reading room's status poll show every server the reader's name and address, and read all of 240 documents with one
server's key. The threat model said that servers see only the relay, and that it takes 24 of them to read the contents.

## What we had believed, and why it was wrong

- **That a relay which is trusted with nothing needs no watching.** We checked every byte that a relay passed on, and believed
  every refusal. We had sorted refusals by whether an honest relay would repeat them, and not by what a liar gains from them.
- **That a reader learns of a new roster.** It learns of one from a pin, so a relay that gives no pin keeps it ignorant.
- **That a reader should keep to one relay.** A relay that returns rubbish then spoils all of that reader's retrievals, and
  the reader may not react, since nothing that it sends may depend on decoding.
- **That asking for the library's status shows nothing.** We tested who the servers see during a retrieval, and nothing else that a reader does.
- **That it takes 24 servers to read the contents.** It takes 24 pieces to rebuild a stripe, but any one server may ask for them.

## The design

The old route was one state machine of flags that held one relay at a time. Now each attempt runs the protocol's steps by one
route, and a plan with no I/O says when to start another beside it (`7bd7aff`).

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A relay takes the queries and does not reply | After 1.5 s a second relay gets a fresh set, and the first keeps its own | Cancelling at 55% of the deadline, as before. An honest relay may queue a retrieval for 3.6 s, and that lost its place |
| A relay claims an outage | Ask two other relays for their status, or failing that the servers, for 0.4 s | A second attempt. A relay needs 1.4 s to find an outage, so two would take over 2 s |
| Relays say that they are full | Believe two of them, and never go to the servers | Going to the servers, which would put all that admission turns away on them |
| No relay gives a pin | Ask 5 servers for the roster, at most every 10 s | Asking at every refusal. A valid pin already proves the roster, so ordinary overload asks nobody |
| A relay returns rubbish | Take three relays in turn | Test retrievals of a public slot. They cost scans, and a person who reads once in 100 s would learn too late |
| A relay is slow | Pass it over if it takes over 1 s and three times as long as every other | Preferring the quickest. A relay that returns rubbish need not wait for any scan, so it would always be the quickest |

None of the options in the last column was built, apart from the first.

## Tested

[These stories](../../testing/simulation/src/refusals.rs) run on the simulated clock, with 10 servers and 1 to 4 relays. We
copied them into `88e7430` and saw each of the following fail there. All pass at `9067c66`.

| The first relay | At `88e7430` | Now |
| --- | --- | --- |
| says "revoked", "over your rate" or "7 servers are down" | The reader reports that | Read within 2 s |
| calls every snapshot expired, or tells of a roster that never comes | Refused at the deadline | Read within 2 s |
| returns a fold of the wrong shape | Failed verification | Read within 2 s |
| never finishes a query | Read after 2.5 s | Read within 2 s |
| drips history, one commit in 0.9 s | Refused at the deadline | Read within 3 s |
| takes 1.3 s over every query | Gets 100 of 100 | Gets at most 5 |
| returns rubbish, among three | Spoils 12 of 12 | Spoils 4, never two running, and the relays asked are the same as without it |
| was removed, and is the only one that the reader knows | "Revoked" | Read within 2 s |
| is the only one, and always full | Refused for ever | Refused for 10 s, then read from the servers |
| is honest, like the others, and holds a query for 3.6 s | Refused at the deadline | Read, with one hedge; none at 1.4 s |
| is honest, in an outage with 500 readers at once | "Overloaded" | An outage, within 2 s. This also needs the relay's new admission |
| is asked for the status | 12 of 14 calls go elsewhere | Only relays are called |

One story passed before too, and guards what must stay: relays that are all full send no reader to the servers.

## Wrong guesses

- We let a download of the catalog take any time, because a slow link needs that. The simulation's hostile relay then pinned
  and never sent the catalog, which held a new device for 30 s. A download is now given up when 2 s bring neither a reply nor
  32 KiB (`9067c66`). Its story was added after the run against `88e7430`.

## What is left

A library's only relay can return rubbish, and no reader may tell. The threat model says so, and the operators' guide asks
for two relays.

At first a lone relay could also feign overload, and we wrote that no reader could tell that either. It can: every pin
already carries 21 signatures, so servers now sign their load in it. One relay's word that it is full counts only if most
of them say that they are busy, and otherwise the reader asks the servers itself. That costs no message, and shows no reader
to the servers in a true overload. While the servers really are busy, a lone relay can still pick whom it refuses.
