# Forks, sign-ins and citations: what the page took for granted

[Provable history](provable-history.md) has since replaced the rules for forks.

## The problem

The first hostile review of the page, at `8ac5056`, showed an old ruling as "Verified" after a restore from a backup, deleted a ruling with what a
signed-out browser had left on disk, took over `lanternfold open` from another account, and was handed the wrong Smith v. United States. None of this
needed a broken cipher. Each rested on something that we had believed and never tested. Nothing here was timed.

## What we had believed

**"Two implementations of one protocol refuse the same forks."** They shared known answers for what must be *accepted*, and each had its own
tests for what must be refused. We expected to copy the Rust rule into TypeScript. Instead we first wrote [15 cases](../../docs/vectors/forks.json) for both:
TypeScript failed 6, and Rust, the supposed model, failed 4. Both had the same flaw in different measure. Storing a new head destroyed the only record of the old one, before anything
had shown that the new history includes it. So a relay could withhold the manifests, wait for a restart, and have the fork accepted. Both also compared manifests, and forgot that
a manifest names its parent. The replaced head now stays on disk until it has been checked. Storing a head only *after* catching up would be simpler, but would let a
device that has been shown a head forget it. A reader that starts from a checkpoint after all that it saw still cannot tell, and a case says so.

**"Closing the tab signs the person out,"** because the tokens were in `sessionStorage`, and **"a key that cannot be extracted cannot be stolen."** Both are
statements about script. Browsers write `sessionStorage` to disk so as to restore sessions, and the key lies in IndexedDB's files. Deleting only appends a note to a log:
we found tokens in Chromium's `Session Storage`, and in Firefox's `sessionstore.jsonlz4` even after signing out.

| Option | Why not, or why |
| --- | --- |
| Revoke the refresh token at sign-out, and keep the rest | Does nothing for someone who only closes the browser. We do it as well. |
| Encrypt what is stored | The key to that must outlast a reload too, and all that does, cookies included, is restored with the session. |
| Hold it in a shared or service worker | It would serve new tabs, but browsers end these when they choose, and not all phones have the first. Not built. |
| **Memory alone** | The page cannot then leave for the provider, whose token must name a key made beforehand. So the provider gets a window of its own. |

The price is that a reload or a new tab means signing in again. It also removed the code that kept a link's name in the tab across the redirect, which had put a document's name on disk.
That left the provider's own cookie, with which the next person needed one click. The page now sends `prompt=login`. An attacker can leave that out, so nodes also refuse an old `auth_time`.
They cannot demand the claim, since some providers never send it.

**"A secret token in the address protects the room."** It protects the *server*. The browser trusts an origin, and a service worker that was left at `127.0.0.1:PORT` is handed
every later address there, token and all. A random name under `localhost` would give 128 bits, but Python cannot resolve one on most systems, and scripts use the same address. A redirect from
the plain address would pass through the planted worker. So the room takes one of 16 million loopback addresses, and an address that is fixed for programs has no page.

**"A case whose citation we do not know had better count as a match."** Slip opinions do not print their own, so leaving them out would find almost nothing. But "1 document found" claims
more than we know. We considered making these near misses, which would have mixed them with cases that *contradict* the citation. The order is unchanged, and a separate mark says "not confirmed".

**"A put says all there is to say of a document."** A plain `put` sent what it could guess from the PDF, over citations that someone had typed in. Keeping all earlier details is no better:
a file that is replaced by another case would keep the old title, which is again the wrong authority. (The page did that.) So the catalog records which details were guessed, in at most
6 bytes after the date, and the librarian lets given details stay and guesses follow the document. The writer reads nothing first, so two writers cannot race.

**"The list knows whether a PDF is long."** It knew five minutes ago. Asking for the PDF once its text had turned out to be missing would be a request that depends on the document. The secret half now
chooses between the two names in the pinned index, without a branch. That costs every retrieval of the page two more passes over the index's keys.

**"A soft hyphen without width is invisible."** Our patch to PDF.js kept only those with a width, and our test's PDF had one. The Supreme Court's fonts draw the hyphen and give it none. What matters
is whether it ends a line.
