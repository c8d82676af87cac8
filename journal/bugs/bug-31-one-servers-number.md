# Bug 31: one server stopped browsers from reading, with a number above 2^53

**Fixed.** `1c2d224` already read an attestation's `settled` and `roster` exactly. Two relatives were left.

**The cause.** A relay passes on what Rust finds good. If TypeScript finds the same thing bad, one server can spoil every page while the command reads. We held all that a page decodes against Rust:

| What a server chooses | Finding |
| --- | --- |
| An attestation's numbers | Exact since `1c2d224`. The load is 16 bits |
| The roster in its offer of a sealing key | **Rounded.** Pages dropped the offer and relays did not, so the server could tell a page's query from a probe, and lie to pages alone. Now exact |
| How a blob is framed | **Rust took, and a relay kept, what a page refused:** two frames, padding first, a dictionary numbered 0, or a frame of Zstandard 0.7. A new device then got no catalog from that relay. Rust now takes exactly one frame of RFC 8878, and TypeScript no longer reads the header itself |
| The lengths of lists | The same limits in both, or wider ones in TypeScript |
| The numbers of a status | Rounded, but only shown |

A head's numbers are still rounded. Only a librarian's key can sign one, and that can stop Rust's readers as well.

**Tests.** [`revocation.test.ts`](../../web/reader/test/revocation.test.ts) has the attestation and the offer. `frames.test.ts` and
`a_blob_in_a_frame_of_zstandard_0_7_does_not_open` have the blobs, and were seen to fail without the fix. The first case builds a server from modules that have since moved, and was not run again: the first test sends the same attestation.

**Cost.** A blob with padding is refused (part of version 3). No release made one.
