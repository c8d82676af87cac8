# Versions, upgrades and known answers

## The problem

Forty operators cannot all upgrade at one moment. At 88e7430 the handshake named one protocol, and any other got a TLS alert that
was reported as "cannot connect". `--version` said 0.1.0 for every commit, and nothing showed who ran what. There was no specification,
and the only known answers covered the algebra and came from a file outside the repository.

## Three versions, not one

One number covered everything stored. But a server's folder can change on one machine, whereas a manifest is hashed and read by everyone.
With one number, every change to a server's files would have meant exporting the library. So the wire, the server's folder and the library's
shared format now count apart.

## Agreeing on a wire version

These options were weighed on paper, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Versions in the hello frame | Calls follow the hello at once. The caller would have to wait a round trip to learn how to encode them, and the frame's own layout could never change. |
| ALPN alone | A mismatch is an alert that does not say who is behind, and that anyone on the path can forge. |
| ALPN, with a last resort that both ends always name | It costs no round trip. On a mismatch the handshake still completes, so the two bytes that each end then sends come from a known key. |

A relay that cannot call the servers must not hand their refusal to its reader as it is, or the reader would be told to upgrade. It
becomes `Unavailable`, with the reason in words.

## The way back

| Option | Why not, or why |
| --- | --- |
| The new program writes the old format until the tenant says otherwise | Going back is free until then, and impossible afterwards. It is the right way to change the library's format, and is left for the release that needs it. |
| The new program converts a folder back | Every release would carry a converter that is run only in an emergency, by the program that is under suspicion. |
| Start empty, and fetch the shard | It needs no new code, but moves 24 times the shard's size for each server. It remains the fallback. |
| A copy of hard links, without the heads | Chosen. Every other file is named by its hash and never changes, and healing already fetches only what is missing. |

## The test

There is no next release yet, so the planted build acts as one. It adds a wire version whose connections begin differently, and a folder
format whose pieces have another byte. A second edited copy would have cost another full build. The test runs the guide's own commands on 40
servers, a relay and 2 librarians, with 16 readers of this release, one of the next, and a writer.

In its first run, just before 3b9d3bb, on one busy 32-core machine with 480 documents of 32 KB, none of 3,699 retrievals and 274 writes failed. That is about 75
retrievals a second, far from the limit; no upgrade has been tried at 600 a second or on separate machines.

What it does not show: the stand-in changes how a connection begins, not a message. Requests are encoded before a link has a version, so the first
release that changes a message must add the translation. And no change of the library's format can be made in place.

## A library from 88e7430

We made one with that commit's program and guide, ran 16 commands of the new program on it, and compared every file. We had assumed
that checking the roster's format protected everything. It did not: `tenant allow-long-documents` edited the old folder without reading a
roster, and `node join` called an old roster forged. Both now refuse, and files from that library are in the tests. (`profile accept`
still says only that an old grant is of no use.) We then followed the guide's way of moving it: 64 documents, among them an empty one, a full
slot and a name that is no path, came out of the new library unchanged.

## Known answers

The generator is a second implementation in Python. It was written by someone who had read the Rust code, so it guards against slips and drift
rather than against a shared misunderstanding. It makes zstd frames of raw and repeated-byte blocks by hand, because a real compressor's
output changes with its version. A reader's randomness cannot be injected, and we wanted no hook for it in the product. So the Rust tests
open the known sealed queries as a server would, which yields the masks, and check the making of queries from known noise separately.

## Naming the build

A tree without `.git` knows its commit if `git archive` made it, or if `LANTERNFOLD_COMMIT` is set. A plain copy cannot know it, and is named by a hash
of its sources instead. Only the command's crate holds the name, so that a new commit does not rebuild the others.
