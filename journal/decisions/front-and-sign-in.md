# A front for pages, and signing in

*Since changed: the page no longer stores its key or tokens. See [forks-sign-ins-and-citations](forks-sign-ins-and-citations.md).*

**The problem.** A page cannot open a mutual TLS connection, and a tenant cannot sign 60,000 credentials with a key that it keeps offline.
Whatever replaces the two must not let a relay, which is trusted with nothing, act as the people whom it serves.
[The web API](../../docs/web-api.md) is what we built. The alternatives below were rejected by argument, and none was built.

## What a page shows

| Option | Verdict |
| --- | --- |
| The provider's token as a bearer token | Any relay could write as its readers. |
| One audience for relays and another for librarians | It needs two registrations and two flows, and a relay could still spend a person's rate at the other relays. |
| DPoP (RFC 9449) | It is the right idea, but it needs the provider's support, and a header, which costs a preflight. |
| The librarian exchanges tokens for short credentials | Relays would see a pseudonym only. But reading would stop 15 minutes after the librarians did, and they would learn who is reading. |
| **The ID token's nonce is the hash of the page's key, which signs a pass for each node** | Chosen. Every provider must copy the nonce. Nodes keep no session, so there is no extra round trip and a restart loses nothing. OpenPubkey does the same. |

The price is that relays see the ID token, and that it travels with every call. Providers often leave the nonce out of a renewed token,
so a renewal is shown beside the first token, and must have the same subject.

"Out within 15 minutes" and "a provider's outage stops nobody" cannot both hold without limit, since a node cannot tell a person who was refused a
renewal from one who could not ask. We kept the first. An outage of up to 10 minutes goes unnoticed, if tokens last at least 14.

## How it travels

- **The pass is in the body.** An `Authorization` header makes the browser send a preflight for each address. In Chromium, a call was seen to be one request over HTTP/2.
- **Signs of life are zero bytes** before the outcome, every 100 ms, as on the other connections. The status is therefore sent before the outcome is
  known, and a node's refusal is in the body of a 200. The call runs as a task of its own, or a caller who stopped reading could hold a place in the relay's queue.
- **A blob's digest is its pass.** Caching by address rules out a pass in the body. Nobody can be charged for such a request, so it is served only from what
  the relay holds, and a page falls back on a call. The first page to want a blob from a relay pays one more round trip.
- **The page's files are found at run time.** Compiled in, they would make the program depend on whether Node had run before `cargo build`.
- **`open` forwards calls.** Handing the page the profile's key would have left a year's credential in a browser, and needed fronts.

## Measured

On one 32-core machine that other work kept at a load of about 50, with a development build of a working tree shortly after c9fb37b: 300 documents,
slots of 32 KiB, two relays, 600 retrievals and 10 writes a second for 8 s. The fronts spoke HTTP/2 without TLS, and passes held a credential.

| Way in | Refused | Violations | Relays' CPU for a retrieval | Slowest 1% |
| --- | --- | --- | --- | --- |
| Mutual TLS | 0, 0 | 0, 0 | 2.5, 2.2 ms | 61, 93 ms |
| Fronts (`lanternfold-trial run --web`) | 0, 0 | 0, 0 | 1.9, 2.7 ms | 255, 128 ms |

This shows that the fronts carry the rate. It does not show what they cost: the machine was too busy, and with `--web` the load generator runs all
its readers on one runtime. Both waits through the fronts were longer, and that should be measured again on a quiet machine.

## What failed

- 3,000 strangers with unfinished passes made a relay grow by 81 MB, where the new test allowed 80. We had given HTTP/1.1 a buffer of 64 KiB.
  With 16 KiB it grows by 47 MB.
- The guide first waited for a new relay to be ready before publishing the roster that lets it in. Its test hung.
