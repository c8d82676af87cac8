# Split views

## The problem

With all 40 servers up, and each of three relays cut from another 7, every read was refused from the second second on. Relays that lost 6, or all 40, refused none: a worse fault gave a better result.
A relay refused below 34 although 32 decode, and a reader took two relays that agreed for final. Where the relays reached no server, each read first waited 2 s for them, and then asked the servers.

## The design

[The protocol](../../docs/protocol.md#outages) has the rules. A relay says at once what it hears. The reader adds up the servers' signatures over its routes, and tells the relay that it has seen 34.

| Question | Chosen | Not chosen, on paper |
| --- | --- | --- |
| When are signatures needed? | When the relay hears fewer than 34 | Whenever a fold has fewer than 34 shares. With 6 down most have, and each would wait for the slowest server's signature, and check 13 more. It would only stop a lying relay from serving a verified document in an outage |
| Does the relay serve first, and mark its fold? | It refuses first, and keeps the parked queries. That costs a split two round trips | Serving first saves one. But in a true outage 33 servers would scan every query in vain, and folds that do not count would fill slow lines |
| What is signed? | A presence of 65 bytes, in rounds that readers share. A server that is starting refuses | A pin with no keys, as before. Each reader then costs each server a signature, the reply is about three times as long, and an offer does not say that its server is ready |
| Who settles it if the relays cannot? | The servers that no relay has shown, or for a page the librarians | All 40, as before. Now no server that a relay reaches sees the reader, and in a true outage the others are dead |
| How is a relay that reaches nobody left? | It refuses a pin at once | The reader's memory. That would not help a command, and must be given up now and then, at the price of another slow read |

The time that a relay gave lost servers to come back, 1.4 s, has moved into the roll call, so an outage is refused after 1.8 s. With several relays it was 1.45. The relay no longer tells readers' queries from probes by the count of servers: both are gathered from 32.

## What it gained

On the simulated clock, in [`split_views.rs`](../../testing/simulation/src/split_views.rs). The figures before are from real processes.

| Story | Before | After |
| --- | --- | --- |
| Each of three relays misses another 7 of 40 | All refused | All served, also in a page, within 0.2 s once the relays know. No server sees the reader |
| All relays miss the same servers | Refused, by reading | Served within 1 s |
| The relays reach too few servers, or none | 2 s for every read | One slow read, and then within 0.2 s |
| Healthy, or 6 down | | No roll is called, and no request is longer |

On real processes and busy cores, a whole `lanternfold get` took a median of 0.16 s when healthy, 0.15 with 6 paused, 0.17 in the split, and 0.25 with relays that reached nobody. With 7 paused it was refused after 1.9 s. That is one run, of 3 to 8 reads each.

## Wrong guesses

- **That a roll is over once every route has replied and too few have signed.** Servers that had been starved for 3 s signed one after another, and the fifth of ten confirmed an outage. It is now over only after a step that brought nothing new.
- **That servers which have not signed within 0.4 s are out.** A first call takes three round trips, so a lone relay's false word stood with a distant reader. A review made within the project found that.
- **That a relay which reaches as many as decode can serve.** It must also collect a certificate. That takes 32 of 40, but 8 of 10, where 6 decode.

## What is left

Votes do not add up across routes. So with a pilot's settings a split sends a reader to the servers whenever there is a new snapshot, and a page to the librarians.
Nor do sums: if no route reaches 32, a read is refused though all 40 are up. A relay that misses 7 still calls itself blocked in its status.
