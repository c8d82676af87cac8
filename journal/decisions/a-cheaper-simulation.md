# A cheaper simulation

## The problem

The [simulation](simulation.md)'s tests had come to cost 9,900 processor-seconds, a third of all tests. We wanted it several times cheaper, with the same seeds,
checks and simulated timing. **That was missed: it became 1.4 times cheaper.**

We had guessed that signatures were most of it, since heads are now certified and writes signed. `perf` said otherwise, on 16 seeds of the usual family:

| Where the time went | Share |
| --- | --- |
| Verifying signatures | 26% |
| Agreeing on keys, to seal and open queries | 9% |
| Signing | 2% |
| Timers, channels and futures | 18% |
| The allocator, copying and the kernel | 13% |
| Encoding, hashing and compressing | 11% |
| The standard library | 9% |
| The product's own code | 8% |
| The simulation's own code | 3% |

A run carries 25,000 to 180,000 messages, and requests for a server's status are the most frequent. Apart from the first two rows, no function has more than about 3%.

## The options

Each figure is the processor time for the seeds 0 to 7 of the usual family. The builds ran side by side on a busy machine, three times unless one figure is given.

| Option | Seconds | Verdict |
| --- | --- | --- |
| As it was | 23.8 to 24.2 | |
| **Remember what the thread has signed and sealed** | 17.5 to 17.9 | Chosen. |
| That, without huge pages in the allocator | 18.9, beside 19.1 | No gain. |
| That, in a release build | 14.2 to 15.4 | Long searches use it. For the tests a second build would cost 1,800 s, more than it saves. |
| The release build, with an allocator that never returns memory | 14.4 to 15.6 | No gain. |
| Stand-ins for signing and sealing | At most a tenth less (from the profile) | Not built. The tests of secrecy would no longer see real ciphertexts. |
| Fewer requests for status | Not tried | It would change the product, and give every seed another run. |

## What is remembered

Signing and sealing still happen. A hash of the key, the message and the signature is noted when it is signed, and a node that is shown those same bytes accepts them.
Likewise a sealed query opens from memory, once, if its key, context and bytes are the same. Remembering verdicts instead would have left the first check of each signature,
and an attestation is made for one challenge. Forged and altered bytes, and whatever was signed as the library was founded, meet the real code.

It is a feature of the protocol's crate that only the simulation's tests ask for, so no released program contains it. In the tests' build it does nothing until a thread calls for it.
The price is that the simulation would no longer notice a signer and a verifier that disagreed. The known answers and every test of real processes would.

For six seeds, the log of every message with its time and size was the same before and after: 520,219 lines.
