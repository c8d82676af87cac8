# The reading room

> **Superseded in part.** This entry describes the first page, which a program on the reader's machine served and drew PDFs for.
> The page is now [the whole reader](reader-in-typescript.md), and [draws PDFs itself](page.md). The local program's token, and the rules on what may cause
> traffic, still stand.

## The problem

Caseworkers need a page, and a browser undoes the privacy rules by default. Its cache spares retrievals, its PDF viewer
asks for ranges and runs scripts, its history keeps addresses and titles, and any site it visits can send requests to
loopback. The page must also come out of `cargo build` alone, so it is plain JavaScript modules compiled into the program.

## Showing a PDF

| Option | Outcome |
| --- | --- |
| The browser's viewer, in a frame | Tried in Chromium 156 with `script.pdf` from `testing/browser/support/documents.js`. Its script ran on opening (an alert appeared), and one click on the page took the whole tab to the attacker's address. |
| The same, in a sandboxed frame | Tried. Chromium shows an error page in place of the PDF. |
| pdf.js | Not built. It would put a copied, minified program in the repository, or npm in the build, and it parses hostile files in the origin that holds the token. |
| Draw it ourselves with hayro (chosen) | The browser gets PNGs and plain lines of text. There is no script engine and no way to open an address. |

The two trials were a few lines of HTML each and were not kept; the hostile file is, and the tests open it.

Drawing runs in a child process, limited to 1 GiB and 20 s. Release builds abort on a panic, so in the room's own process
a crafted PDF could end it. Servers would see its connections close just after a retrieval, which tells whoever planted
the PDF that it was the one read. A 66 KB file that unpacks to 4 GiB ends only the child, after 0.5 s.

The page sends the bytes back with each request for a picture. That costs 256 KiB on loopback, and in return the room
keeps no document, and paging cannot turn into a second retrieval.

Measured on 36 Supreme Court slip opinions of 1 to 41 pages, on a 32-thread Xeon (16 cores), test profile, starting the
process included: the text of a whole document takes 5 to 26 ms, and its first page at 1,728 pixels wide 43 to 86 ms.
All 36 were drawn, and no character lacked its Unicode value.

The price: links, forms and a tagged PDF's structure are lost, and a screen reader gets lines in the order they are
drawn. A scan has no text unless it was recognised before. Line-by-line selection is a little off inside justified lines.

## The token

- *A cookie* goes to every port of 127.0.0.1, so any other user's server that the browser visits would receive it.
- *A fragment, passed on as a header,* leaves the page itself unguarded, and needs browser storage to survive a reload.
- *The start of every path* (chosen) guards everything with one check and makes curl easy. The history keeps it, but it is
  useless once the room stops.

The browser is started on a file that only the user can read, which redirects to the room, because other users can read
a command line. `Host` and `Origin` are checked too.

## What may cause traffic

All of it starts in `crates/room/src/backend.rs`. The search index is a copy with no handle to the library. The page polls
only the room's own memory.

- **The timer is slow.** 60,000 rooms asking 40 servers every 10 s would be 240,000 requests a second. At five minutes it
  is 8,000. So the banner can be five minutes late; the status view always asks afresh, and a refusal is shown at once.
  While the library cannot answer, the timer runs at 30 s, so that the banner does not outlast the outage by much.
- **A failure triggers nothing.** Checking the status after a failed opening would be friendlier, but one path that does
  so after a failed verification would tell a relay that its tampering hit. So no outcome of an opening causes a request,
  and the failed verification has no "Try again".
- **A retrieval outlives its caller.** Clicking on to another document must not cut a query short.
- **Several names start together.** In a sliding window, each start would wait on how the one before was decoded.
  All are looked up before the first starts, and none is decoded until all have been fetched.

## A wrong first design

Replace and Delete were first buttons on the open document, which is where anyone would look for them. But operators see
every write. A retrieval followed by "delete X" from the same address tells them what was retrieved, and the page
offered no other way to delete. They now have their own view with its own search, and a test counts no retrieval there.

The first test that dragged real files found another: the page accepted `dragover` but not `dragenter`, so a file let go
just as it crossed into another element was not taken.

## Can the tests fail?

One build was broken on purpose in four ways: documents cacheable, a refresh at each search, a status check after a
failed verification, and no check of `Origin`. The five tests in `testing/browser/privacy.test.js` that guard those failed
(the cache also left names in the browser's profile), and the other four passed.

Retrievals are counted by the relay, and traffic while typing by the kernel. The failed verification is the one outcome
that the browser tests fake; `crates/lanternfold/tests/room.rs` checks that the room sends nothing after one. Accessibility is
checked with axe and by keyboard. Nobody has tried a real screen reader, or any browser but Chromium.

## Not hidden

Saving puts the name in the browser's list of downloads. How long a person reads before opening the next document says
something about its length, and no program can hide that without sending cover traffic.
