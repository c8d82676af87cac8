# Changes from `88e7430` to `4d0bcc67`

This was the changelog of `4d0bcc67`, which has wire version 5 and library format 3. [The changelog](../CHANGELOG.md) goes on from there.

## Before you upgrade

- **A library in format 1 or 2, such as `88e7430` and `8ac5056` make, cannot be upgraded in place.** This version refuses its data and changes none of it.
  [Export it and import it](../docs/upgrading.md#formats) into a new library. Everyone needs a new profile, and old and new programs cannot talk to each other.
- **The wire version is 5, and neither 3 nor 4 is kept.** If you run a build with one of those, such as `91614a8` or `5221925`, stop every node and upgrade them, the page and the readers together. The data is read as it is.
  **There is no going back to such a build,** with or without copies of `data`: it cannot read the new manifests, and refuses a server's folder, which is now in format 4.
- **The root key is encrypted, and can be [replaced](../docs/disasters.md).** `tenant init` also makes recovery keys. The tenant's commands that sign ask for a passphrase,
  which scripts give in `LANTERNFOLD_PASSPHRASE_FILE` or `LANTERNFOLD_PASSPHRASE`. `tenant sign` now makes a draft, which only `tenant publish` can put in force.
- **Uploads are acknowledged about a second later,** so that an open reader's retrieval takes one round trip. Two readers may differ over a write until
  it is acknowledged. `settling_ms = 0` in `library.toml` restores the old behaviour. A folder waits once, at its end.
- **Deleted and replaced documents are now kept for 30 days,** and every write is logged. Admins have [`log`, `restore` and `purge`](../docs/undoing.md), and `export --from`.
  Each server needs up to 10 GB more disk. `rm` no longer erases: `purge` does, and `restore_days = 0` in `library.toml` restores the old behaviour.
- `cluster plan` and `cluster run`, which make test libraries, are now commands of [`lanternfold-trial`](../docs/trial.md#run-a-test-library-on-many-machines).
- A Rust `Client` now follows the library for as long as it is open, unless `Options::follow` is turned off. So do the page, where writes settle, and the reading room's API from its first retrieval on.
- A `get` on the command line makes four calls in a row, also on a new device or after a long absence, where it made six. On a real line that has shown [no gain](measurements/caseworkers-line.md#the-commands).
- The systemd unit is now `packaging/lanternfold@.service`, and runs `/usr/bin/lanternfold` instead of `/usr/local/bin/lanternfold`.
- The reading room's page is no longer compiled into the program. The package has it, and in a source tree `scripts/page build` makes it.
- In the [local HTTP API](../docs/openapi.yaml), `/v1/pdf/text` and `/v1/pdf/picture` are gone. `/v1/search` no longer returns `partial`:
  it returns `found` and `next`, and marks each near miss with `near`.
- `status` asks a relay for every node's state, so that servers do not see who is looking. Operators should use `status --direct`.
- **The page's host now passes its calls on to the fronts,** so that no relay can time a browser. It [needs nginx and its JavaScript module](../docs/web.md#host-the-page).
  `tenant page` writes `_nginx/` in place of `_headers`, and fronts no longer allow other origins.
- **The librarian now guesses an upload's details,** so the page and `put` give the same. `Client::put_with` takes a `Heading`, the TypeScript `put` takes `heading`
  in place of `guessed`, and both have `describe`, which changes details alone.
- **The Rust `Client` has fewer methods, and its errors have typed causes.** Undoing, exporting and indexing are under `client.admin()`, and `fetch`, `disconnect` and the like under
  `client.steps()`. `get_all` takes a `Class`, and `search::Query` and `search::Index` are now `SearchRequest` and `NameSearch`.
- `get` no longer fetches the list of names. `ls` and `search` do.
- `tenant sign` refuses a card with invalid keys, and a key that was ever listed under another operator's name.
- The Rust crates were merged, and many types were [renamed](README.md#former-names). `lanternfold-client` is still the one to depend on.

## Fixed

The numbers are those of the [journal's entries](README.md), which say how each bug showed and what its fix cost.

- **731, in part.** A server that gets a roster which adds a cell passes it on to its own cell at once, for one more call to each of its peers. After an interrupted `publish`, reads with `--direct` were refused while it spread.
- **706, in part.** A server that cannot store a roster still shuts out the people, relays and librarians that it revokes, until it restarts, even if it stores an older one meanwhile. It tries to store it again about every second. `status` and `doctor` try a retrieval before they say that blocked servers refuse those.
- **803.** An idle librarian that reaches too few servers now says that it is blocked, so `status`, `doctor` and its `/ready` show it before a write fails.
- **801, in part.** A device over half a second away now learns of a new librarian when it writes or reads without a relay. A roster that comes too late is no longer called a failure of verification.
- **800.** A read without a relay no longer fails verification when a new roster arrives while it pins.
- **730, in part.** A reader from before a new replica's log no longer waits for the old replica while that is out. It fetches the checkpoint instead. A command that has heard of the new replica may still be refused.
- **740, in part.** A profile's roster is stored in the state folder, so a running `open` heeds what a command with a newer profile has seen. It is stored with the first head that verifies under it.
- **741.** A tab that is suspended during an upload no longer stores a PDF under the earlier title, or without its text. One that the browser cannot read in 120 s is not stored.
- **742.** An open tab or TypeScript reader takes up a roster that another on its store has kept. After a revocation and a restore, it could go back behind what that one had read.
- **743.** Paging with `next` through documents that lack one of the words no longer ends when a full match is added.
- **790.** `publish` adds no cell unless 27 servers of each other one have room for the new roster. It had asked only 21, and only for room for the old one. So with 14 of a cell down or full, it now files nothing. No format or message changes.
- **710.** The page stores all changes to its list, however many, so a reload shows no older one. Its storage grows until the next start.
- **711 to 713.** The indexer reads citations across a page's end, a footnote's first word, and bold that is drawn twice. It takes a little longer.
- **523.** Quote says "perhaps a separate opinion" under more heads that speak of dissenting or concurring.
- **760.** `doctor` gives its exit code, and `log` its word on gaps, even if their output is closed early.
- **762.** If its link to every relay has failed, the TypeScript reader tries each once more, so that it reads through a restart in turn. With every relay silent, the refusal can come 2 s later.
- **761, in part.** At `settling_ms = 0`, a listing waits up to 1.5 s for its snapshot to reach so many servers that no later read can miss it. No format or message changes.
- **714.** `ls` and `search` give their warnings and exit code even if their output is closed early.
- **512, in part.** Readers and relays that know of a cell take no pin from servers that do not, since those may be old copies. So a profile or page that is made after an interrupted `publish` may not read until that is repeated. No format or message changes.
- **512.** An interrupted `publish` that adds a cell no longer makes the servers wait for that cell: it offers them the draft first. A device that has the roster is still refused if no server can spread it (731). It adds no cell unless it reaches 27 servers of each other one that have room on their disks.
- **670.** A repeated `publish` no longer spares old copies the wait for their replica because they have gone on to higher numbers.
- **546.** A server that starts answers no query from a snapshot before its stored head. A read that names one takes another try.
- **715, in part.** When servers' keys change twice during a read, the TypeScript reader goes on while it has time and no other relay has taken over. If they keep changing, or a relay says so, the refusal comes later than before: after 5.6 to 6.0 s in one test, which is over the 5 s that are promised (222).
- **671.** `/ready` and `node wait` fail while a server cannot get the catalog's checkpoint, and after a start without it until it has that, which takes about half a second more.
- **630.** After a start, `/ready` fails until the server has once held every piece. It passed over the last two.
- **631.** A server whose data folder is swapped under it, as by an unmounted disk, writes nothing more and is `blocked`. That takes two more system calls for each write.
- **632.** A running server that loses its files writes its head back first, so that it can be restarted meanwhile.
- **634.** After a start a server reads its part of the archive once, up to 10 GB, and `node wait` and `/ready` wait for that. Queries do not.
- **635.** A retired server asks nobody for later snapshots, so `replace-root --abandon-writes` goes back to what it holds. It could endorse a thief's snapshot, without the pieces.
- **701.** `tenant publish` refuses a draft that was made before another roster was copied into the folder, which it would have undone. The folder has a new file, `basis`, and a draft of an earlier program must be signed again.
- **702.** After an interrupted `revoke`, repeat it: `publish`, which the guide advised, may know nothing of it. `publish` warns when it has nothing new.
- **703.** An export takes documents from older stripes even if a silent node might hold a newer one. From copies of the disks it could save nothing.
- **704.** A server's folder is in format 4, so that builds which cannot read the new manifests refuse it, and do not call it damaged. Format 3 is read as it is.
- **705, in part.** An export whose servers are all retired asks the librarians and relays for the roster. In an outage it is refused up to 2 s later.
- **707.** The recipe for retiring a replica stops no server unless each step has worked. It went on after a `sign` that failed.
- **708.** The recipe for an upgrade links a folder's mark first, so that it can be repeated however early its copy was cut short.
- **709.** A relay or librarian that reaches no server asks the other relays and librarians for the roster, once a second. It could miss a move to a new cell for good.
- **633.** Messages had changed under wire version 3. They now have a later one, 5 in this version, and the two say which must upgrade.
- **516.** Revoking a librarian no longer drops the last write of servers that started under a head which they cannot follow.
- **497.** A librarian no longer refuses writes for the sake of servers that its newest roster has retired. If that roster does not help, the refusal comes one turn later.
- **510, in part.** An export that writes outrun finishes the snapshot it has, from the earlier versions, where it never ended. It then downloads the log too.
  If those are not kept, it says that it is outrun, and ends with exit code 4 after ten rounds that bring it no nearer. A librarian marks the `holder` of what `give-up` logs, so that no export takes an older version
  for the lost one. An earlier program's `log` shows that mark, and its `--by` then needs the admin's key.
- **584.** An import of an older export leaves out a file in `other/` that may be the text of a long PDF, and says how to settle which it is.
- **600.** After many deletions and uploads, a search of the text no longer names a wrong document. **The index of the text has format 4:** after upgrading, searches of the text are refused until the indexer has made it anew. A search has room for 14 words, where it had 15.
- **601.** The recipe for an upgrade can be repeated without discarding the copies from before it. It keeps a file `copied-for` in each node's folder.
- **581.** An import makes no text for a long PDF that had none, as after a purge. An export's index has `text_missing` where it could not save one.
- **583.** The recipe for an upgrade discards the copy from the last one. If you have upgraded twice, delete any `data/data` or `data.before/data`.
- **620.** The API's list no longer runs ahead of the head that retrievals are held to. Between refreshes it moves with retrievals, and not with a relay's news.
- **622.** `v1/search` answers `no_catalog` until its list has what the device had seen at the start, and the room's own writes. So an older list can no longer be searched while the library is out of reach.
  If the page or another program on the device has seen more since, the command refreshes within 5 s, and a search waits for that.
  After `replace-root`, a running command or its page no longer passes over the device's head because a librarian that it has yet to hear of signed it. No format changes.
- **621.** Under `lanternfold open`, the page starts from the device's newest head (`viaHead` in `config.json`), and the command stores those that the page sees. It also takes up the page's rosters. A reply with a new head waits for the disk, for up to 1 s.
  A page that stays open learns what the device has seen from the new header `lanternfold-seen`, which can cost an opening a second try. The state folder has the new file `shown`.
  Revoking the signer of an earlier head does not remove it.
- **580.** `--since` refuses a time in another zone also if it has a fraction of a second, where it took that for UTC.
- **1, 2.** **Servers remove a piece only when 34 say that they hold what replaces it,** and a replaced disk takes up the commits that are staged before it is `ready`. A librarian stages again a commit
  that has waited and lost pieces. New request `GetHoldings` (part of version 3). Replaced pieces stay 1 to 2 s longer, and for as long as fewer than 34 servers are whole, which can take as much disk again.
- **3.** An admin's new `lanternfold give-up` [names the documents of stripes that are lost](../docs/lost-disks.md#give-up-what-is-lost), and with `--yes` goes on without them.
  It adds the request `GetLacking`, the change `GiveUp`, and a mark in the log where pages were lost (part of version 3). A log with such a mark is verified only from there on.
  The text of a lost PDF goes with it, and `restore` brings that back as a document of its own. `--read-all` also finds volumes of the archive that were coded wrongly.
  Every read of a volume checks its coding, which costs about as much as coding it.
- **444 to 447.** `tenant replace-root` keeps a longer `restore_days` and `long_documents` from after the backup, and refuses to go back to more than 6 replaced servers that are off.
  `tenant publish` asks a server that moves only at its new address, and exits with 2 if a revocation has displaced the change that was signed. The tenant's folder has a new file, `intended`.
- **492.** `tenant revoke --subject` records the subject in `issued.toml`, and `tenant sign` keeps it revoked under another `issuer`. Repeat earlier revocations before you change that.
- **448.** `restore --writer` keeps the text of a long PDF whose own name ends in `.txt`.
- **475, 476.** `tenant publish --gone` does not count old copies among the servers that hold the documents. The new `--accept-losses` goes ahead where it refuses.
  It holds a waiting cell against the librarians' registers, which `Status` now shows (part of version 3). With no librarian and register left, retiring a cell for one that waits takes that flag.
- **504 to 506.** `publish --gone` retires a lost cell for 24 whole servers, where it took 34. `--accept-losses` also retires it for a cell that runs and lacks a stripe, and replaces the gone servers of such a cell.
- **511, 513.** `tenant publish` retires no cell for one that is ready but older than the register. A replica that is lost before its first commit takes a librarian that runs, or `--accept-losses`. With `--gone`, a cell counts as lost below 24 running servers, where it was 21.
- **512, in part.** A cell that starts all at once takes a newer roster from a librarian, and so waits for a replica that its old copies do not list.
- **514.** No snapshot from before a cell was added is endorsed while 5 servers of that cell name a later one.
- **515.** A second `restore --writer` from an earlier entry brings back a deleted text.
- **501 to 503.** `tenant publish` refuses to move the only librarian to an address where it does not answer, and can be repeated once a retired cell is off. `replace-root` keeps a larger `restore_gigabytes` from after the backup.
- **508.** Revoking a librarian or replacing the root key endorses nothing on the word of a cell that waits for another. The reply to `GetHeld` has a new field (part of version 3).
- **509.** `restore --writer` undoes a deletion that came before a forgery which was removed already.
- **507.** An export and an indexer read fewer stripes at once on a slow line, where an export failed.
- **500.** `restore NAME` exits with 3 if the last version is lost, where it brought back an older one.
- **452.** An import names each text whose place a document has taken, and exits with 2. An import with texts now fetches the list of names.
- **301.** For 12 s after a receipt, a librarian settles and proves the write even if its writer's sign-in or credential has expired. That writer can see manifests for so long.
- **4.** `tenant publish` refuses while a new server runs with the cell, slice or share of an earlier draft, and such a server is `blocked`. `Status` names a server's place (part of version 3).
- **5.** `tenant replace-root` refuses a backup whose servers have been retired since. After a thief has retired them, it takes `--stolen --abandon-writes`. It takes that too while any cell has fewer than 24 servers replying, since the library may have moved there.
- **6, 10.** A writer believes a receipt only once the servers' signatures bear it out, which takes one more round trip. Manifests list the hash of a write's id, and there is a new request, `GetProof` (part of version 3).
- **7, 11.** A write can give the snapshot that it was decided on (`Client::having_seen`, or `seen` in TypeScript), and is refused as changed if its name has been written since (part of version 3). `restore` and the page do so.
- **8.** A server refuses another library's folder, or another slice's, and changes nothing in it. So does `node discard`. A folder now has a file
  `library-…-slice-…-server-…` (part of version 3), which copies should keep.
- **9.** The page believes no reply from the address of `lanternfold open` without [the room's proof](../docs/web-api.md). Its `config.json` has a `viaSecret` for that.
- **9.** That holds for `v1/overview` too. The page also seals its writes to the room, with a `viaKey` from `config.json`.
- **10.** A write that a revoked librarian refused is reported as unknown, unless another librarian stores it.
- **12.** A file or folder that the browser cannot read is reported as not stored, and no longer loses what was dropped with it.
- **13.** A librarian commits nothing under a draft, and `node join` refuses a draft for a node that is in service.
- **14.** A cell that starts all at once asks the librarians and the other replicas for a newer head, which takes up to 1.4 s if one is silent.
  It answers nobody until it has heard from the other replicas. So if one is lost and the rest then lose power, reads wait for `publish --gone`.
- **15.** The page shows a document with the title and citation that it had in the snapshot that was read, and says so if they have changed. Programs can ask `Reader.detailsAt`.
- **16.** `restore --writer` reports from the log as it is at the end, and fails if the thief writes meanwhile. No restore gives a PDF the text of another.
- **17.** `put --details` checks each file against the list's `sha256`. With an export's index it also fails for entries that have no file, and files that have no entry. An emptied index is held against its hash too.
  An export now has its index's hash in `index.jsonl.sha256`, and `"hashed": true` on each line. `put --details` and `export --from` refuse an index that lacks that hash.
- **18.** A citation that is not listed opens a case at once only if both parties, the year and the kind of court agree. Some take one more click.
- **19.** The page says when it cannot draw a part of a PDF, and what reflowing leaves out. It no longer calls a PDF damaged because its tab was hidden.
- **20.** A server that cannot rebuild a piece is `catching-up`, so `status` and `doctor` report the outage. `/ready` also waits for the volumes of the archive.
  They also report a stripe that was coded wrongly, as the finding `answers`, and a relay that meets one fails `/ready`. Where no relay is up, `status` and `doctor` make one retrieval to find out.
- **21.** **`ls` and `search` exit with 4 when the library cannot be reached.** They still show the device's catalog. History that is collected during a download is not called lost.
- **21.** The page no longer says "Not stored" when a file is sent again whose first try may have been stored.
- **21.** A text is indexed past its 500,000th word and its 50,000th different one, so one file of 4 MiB can add about 20 times as much to the index as before. A PDF that yields more than its size
  allows is counted in `without_text`, and listed by `is:scan`. `search --text` now tells of such documents also when it finds others.
- **22.** A sealing key goes only to the servers that its share had when it was made. `GetOpeningKeys` returns a `made_for` with each (part of version 3).
- **23.** A relay can no longer replay the offer of a sealing key: servers sign offers for the reader's own pin (`GetOffer` and `lanternfold sealing key 2`, part of version 3).
  A reader's first pin, and one every 45 minutes, waits up to 200 ms for the slowest server and counts as a retrieval against its rate.
- **24.** In WebKit (Safari, iPhones) the page asks for no news, and does not refresh while a document is open, since a relay could time the drawing by those calls. An opening there takes a round trip more.
- **25, in part.** The page gives up a PDF that parses to millions of objects, on any page, or whose cross-references, fonts, metadata, notes, functions or shadings swell. Zooming decodes a page again.
- **25, in part.** The page also gives up a PDF whose links, notes, tags or layers repeat one long string into hundreds of megabytes.
  It also gives one up whose text, notes, tags, fonts or shared pictures add up to too much, or that has over 12 pages in sight at once.
- **26.** A thief of the root key cannot stop `replace-root` or `publish` with a roster that is too long or invalid, or by using up the memory for calls. A roster has at most 2 MiB (part of version 3).
- **27.** A removal that fails is tried again. `purge` asks each server whether it has erased, with the new `GetErased` (part of version 3), and exits with 4 if one that is up has not.
- **27.** Purging a text takes its earlier versions (part of version 3). An export puts texts whose names are no paths into `other-texts/`, which is not imported.
- **28.** Signing out clears every tab at once. It ends uploads that are under way without asking.
- **29, 100.** A revocation steps back over histories that a thief gave to single servers. Librarians no longer abort on a thief's slots, and `give-up` ends a stripe that is hollow
  or wrongly coded. A manifest whose earlier checkpoints are later than its own is malformed (part of version 3).
- **30.** Uploads are refused once the library fills its servers' memory, which they now report in `Vitals` (part of version 3). `tenant sign` refuses a card with a person's key, no card blocks
  a revocation, a roster's names may have no control characters, and a plain `search` ends after a fixed pause of 100 ms or more.
- **31, 32.** One server can no longer spoil pages' reads with a large number, or with a blob that only Rust could open: a blob is now exactly one zstd frame (part of version 3). A commit that never settles no longer strands a TypeScript reader.
- **33.** The page tries each of its files again, or says which is missing or of another version. It checks them against hashes, so a host may not rewrite them. Its first script is 230 KB larger, and there are two fewer.
- **34.** Librarians compact etcd every 256 commits, so it no longer fills up. That drops the history of every key in that etcd, and not only the register's.
- **35.** Corrections of details no longer make commits of gigabytes.
- **36.** No word that goes on over many lines can exhaust the indexer. The index of the text and the indexer's cache are now in format 2, and are made anew.
- **37.** A server whose head most of its cell contradict stops showing it, and so no longer fails retrievals, writes and `recover-register`.
- **38.** `tenant publish --gone` replaces lost machines, 6 at a time, while 24 are left.
- **39.** What `node join` and `recover-register` write when they are run as root belongs to the owner of the node's folder.
- **40.** An `export` that cannot read a stripe ends, takes what it can from earlier stripes, names what is missing and writes `index.partial.jsonl`.
- **41, 104.** A tenant's command says when it waits for another. A reader gives up on a folder that another process keeps for 15 s. `node wait --for` takes any time.
- **42.** No command calls the files of a library in format 2 damaged, and the guide's way to [move one](../docs/upgrading.md#formats) keeps its details.
- **42.** A page whose stored catalog is in an earlier format downloads it anew, where it failed at every visit.
- **43.** Reads go on between the two rosters of `replace-root --stolen`, also if it is interrupted and repeated.
- **44.** Readers report an outage only if no relay finds enough servers. To find out, they ask every relay for its status, and the Rust reader asks the servers if a relay is slow to say.
- **43.** Reads go on between the two rosters of `replace-root --stolen`, also if it is interrupted and repeated. If a librarian that the backup lacks signed the newest snapshot, its key is revoked.
- **44.** Readers report an outage only if no relay finds enough servers. To find out, they ask every relay for its status.
- **45.** Relays use other replicas while their own are loading or empty.
- **46, 50.** Servers that are late but idle are no overload. The end of a burst may wait 3.3 s at a relay, where it was 3.
- **47, 52, 57, 101.** Reads complete through resets, moving outages, and a relay that is nearly late at every step.
- **48.** Reads complete on lines down to 400 kbit/s. The deadline waits while a reply fills the line, so a relay that poses as a slow line can hold a read for up to 7 s more, or 15 s if it is long.
- **49, in part, and 106.** A slow device completes a long retrieval in the TypeScript reader, however long it takes to seal. A slow line still may not, while writes go on.
- **51.** Overload, and a reader's or a relay's own stall, are not reported as an outage. A missed deadline says "no answer came in time".
- **49, in part, and 106.** A slow device completes a long retrieval in the TypeScript reader, if it can seal its queries in two minutes. A slow line still may not, while writes go on.
- **51.** Under `open`, the page no longer says that an honest answer failed verification just after a commit.
- **53.** A server that turns queries away for want of pieces rebuilds 12 at a time without resting, which loads its peers more for a shorter time.
- **60.** Servers that leave are told even if `publish` is interrupted, and the tenant's folder lists the untold ones in `untold.toml`. While too many of a cell are untold, `revoke` is refused too.
  A retiring cell is first sent a notice, which only its own servers take (part of version 3). Until the roster follows, a device that knows no other cell and uses no relay is refused.
- **61, 105.** A write that `close()` cuts off ends as `unknown-outcome`. In a browser so does one that is refused after it was sent, since the browser may have sent it twice.
- **62, 63.** The room's API gives 400 for a name that is not UTF-8, a stray parameter of `/v1/document`, an `If-` header on a write, and a PUT of a range, a form,
  an encoded body or one with no length. Its search follows the library back after `replace-root --stolen`.
- **451.** A librarian keeps eight full volumes of the archive in memory, 24 MiB with the usual slots, where it kept 64 MiB. It reads older ones from the servers, and `give-up` can save fewer from its memory.
- **690.** The keys that `replace-root --new-recovery` makes end in `.pending` until a roster names them, and the guide keeps the old ones until you destroy them. Repeating its recipe after an interruption could overwrite the only valid keys.
- **691 to 693.** `put` sends a file again that was refused for the writer's rate while others were stored, and settles again after any receipt that follows a settling. `restore --writer` repeats such a restore too. Both readers repeat a `Settle` that is refused as throttled or busy, for up to 12 s.
- **64.** An interrupted `tenant revoke` is finished by whatever is published next.
- **102.** The TypeScript reader names its version in every call (`?wire=3`). **A front now refuses a call that names none,** as one of version 2. A host must pass the query on, as those of `up` and `tenant page` do.
- **103.** A stopping node waits 3.5 s for calls under way, and so ends within the 4 s that are promised.
- **108.** Settling ends within 5 s in an outage, and `put` no longer waits for its refusals first. **Once a file meets an outage, `put` refuses the rest without sending them,** even if the outage is short.
- **110.** A new writer no longer waits for silent servers one after another when it asks for the roster.
- **190.** `tenant replace-root` also tells the nodes that were added after the backup, which went on serving old documents. Until they answer or are declared `--gone`, each `publish` warns of them, and takes up to 5 s longer.
- **191.** `tenant publish` and `revoke` file no roster unless 17 servers of some cell answer, not counting those with a notice that this folder never sent. A revocation that is refused so is in force nowhere until `publish` is run again.
- **192.** A server is `catching-up` until it has let go of a head that an endorsement has made void.
- **200, 201, 204.** No checkpoint is made while more than 6 servers of a cell are down, catching up or late with the archive, so that `give-up` finds earlier stripes and volumes however late it comes.
  So until a lost volume is given up, the log of manifests grows on every server, and new devices download all of it.
  A file that a server cannot read does not count as lost. Where no earlier versions are kept, `give-up` prints `lost` and not `older`.
- **202, 203.** A thief's pieces of odd lengths abort no server, and no stripe of a thief's stops `give-up`. `log --continues` fails if entries before a mark of loss have changed or gone.
- **210, 211.** `node discard` keeps the disk of a server that has left the roster until it sees that 34 others hold the documents. For such a server it needs `--ask`
  and the folder of a node that is in service. It deletes only a server's own files.
- **212.** A tab of `lanternfold open` need not be reloaded after `replace-root --stolen`.
- **220, 221.** Such a relay leaves time for another, also in a long retrieval or a download. A read that downloads the catalog can be refused up to 3.4 s later, and 16 slots need about 2.2 Mbit/s.
- **222, in part.** Nor does its filler put off the refusal in an outage, if another relay is heard. A read whose fold fills the line for over 1.5 s asks up to three relays for their status each second. If one reports an outage, the Rust reader
  asks the servers, and the TypeScript reader has them sign a pin's offers, which counts against its rate.
- **223.** How long the page took over a reply while it was drawing no longer decides when it asks another relay for the catalog.
- **230, 233.** `restore --writer` puts back a text that came between two writes of the thief. If the log has lost entries after the thief's, it leaves that name, says so, and fails.
- **231, 232.** No writer can hold up the proofs of other writers. The mark of lost pages in the log names a snapshot (part of version 3), so that no later write is refused for them.
- **240 to 242.** After a librarian's revocation, an open page shows names alone until its list is refreshed, and `Reader.detailsAt` needs the listing's `since`. A slow device gives up its first try in time, and a silent search worker is started again.
- **245.** A revoked person is told so, and not of an outage, also if some servers refuse for other reasons or are slow. Such a refusal can take 2 s.
- **244, in part.** In the TypeScript reader plain reads go ahead of the sealing of long ones, an outage is reported while a slow device seals, and its sealing ends with a `deadline` error after two minutes.
- **245.** A revoked person is told so, and not of an outage, also if a few servers refuse for other reasons.
- **244, in part.** A slow device gives up the first try of a long retrieval as soon as its pace shows that the try cannot end in time. Sets that it has sealed beforehand are no longer lost when a server's key changes.
- **44.** Before the TypeScript reader reports an outage, it waits for a relay that is slow but shows signs of life. With three relays or more such a refusal can come 1.1 s later.
- **44.** The TypeScript reader at once tries a relay that finds enough servers where another did not, and waits for it however many others accuse. That can cost one more scan, and a relay that denies a real outage can put off the refusal until the deadline.
- **44, in part.** The TypeScript reader waits for a sound relay that is so far away that it seems silent. With a silent relay among three or more, the refusal in an outage can come 1.1 s later.
- **640.** Provisional writes that the library has lost, by going back to a backup, are no longer acknowledged: `settle` and the `put` of a folder end in an unknown outcome, as does every later `settle` of that client. That takes one more proof for each settling.
- **642.** `restore --writer` reports a deleted name that the thief purged as `lost`, where it asked for ever to be run again.
- **641.** A Rust client without a state folder reports a fork if the library has lost what it wrote or listed, where it gave the earlier version. That takes under 100 KB of memory.
- **560.** `ls`, `search` and every refresh are refused, after 3 s, if the servers lack a snapshot that the device has seen.
- **493, 561, in part.** After a library has gone back to a backup, a device that saw what was lost reports a fork however many writes have followed, for up to 32 new terms. A librarian begins one when it starts, when it has fallen several checkpoints behind, and when a swap of its own goes unanswered and another wins. Once the terms have shown a device the fork, it reports it however many follow, until its folder or the site's data is removed, or a librarian is revoked or the root key replaced.
  That takes one more small file, `term-contradicted`, which is looked for with each new manifest. The TypeScript reader stores its note of the term twice over, so a flipped bit there is no false fork.
  Manifests list those terms, in up to about 300 bytes each (part of format 3). Earlier data is read as it is, but **earlier builds of this version cannot read the new manifests:** upgrade every node, the page and the readers together, and do not go back.
- **493, 561, 640.** A rollback is also noticed if a librarian ran on, cut off, from before the backup, or if the device then lost power. Manifests say when each listed librarian last committed, in 1 to 5 more bytes for each, and **earlier builds cannot read these either.**
  A device makes one more synced write for each newer manifest that it takes. The TypeScript reader keeps its head across a revocation unless that is void, as the Rust reader does.
  So it now shares bug 661: it reports a fork after the revocation if the thief had displaced that head.
- **572.** `ls`, `search` and a refresh offer the device's head to servers that have staged its commit and lack the head, where they were refused. New request `OfferHead` (part of version 5), which costs about three retrievals for each cell.
  The head is offered only if enough servers have the commit's pieces and no librarian that is in reach and ready has a register that is behind it. With no such librarian, it can still stop a restored library's writes until `recover-register`. For those checks, any role may send `GetHoldings`.
- **561.** A device stores the head that acknowledges its write, and reads nothing older. That is one more synced write on the device for each commit. A first `ls` no longer makes it forget such heads.
  Until it next catches up it also keeps the ids of the last 1,024 heads or more that it replaced: up to 100 KB in `replaced`, or in TypeScript an empty entry for each.
- **562.** Settling, and so `put`, goes on asking librarians that are away for up to 12 s.
- **562.** In the TypeScript reader each call to `settle` goes round for its own 12 s, and ends within 17 however many others are waiting.
- **246.** `GetOffer` carries a hash of the pin's nonce, and not the nonce (part of version 3).
- **300.** `status` and `doctor` ask again for 2 s before they report that too few servers are ready, so they take that much longer in an outage.
- **301.** A write whose sign-in or credential expires before its proof comes gives that as the reason for its doubt.
- **400, in part.** A quoted phrase is found across a hyphen at a line's or a page's end, also before a capital, across most footnote marks, running heads and numbers of lines, and in a file whose encoding is in doubt. Indexing takes longer, and the index is a little larger.
- **401.** `search --text --after` neither skips nor repeats a document. Its `next` grows by 12 characters for each result.
- **402.** `put --details` refuses a list that has a file twice, and a file whose name the list gives to another. A `path` or `filename` counts as `file` even if it leads nowhere, so such a column that means something else must be renamed. With both, `path` must end with `filename` or be its folder, or the list is refused. A `path` that is a folder keeps the name from files outside it.
- **520, 530.** `get -o FILE` writes through a link, but not through one to an open file, such as a redirected `/dev/stdout`. With several names it replaces a link. It gives a file no permissions that it did not have.
- **521.** `is:scan` lists a PDF that has even one scanned page, also under filing stamps.
- **522, in part.** New names hide far fewer indexed documents from a search of the text. Its results have `unsearched`, which counts those that are still hidden until the next update.
- **523, in part.** Quote marks opinions that are headed "Opinion of" a judge, and is not misled by a citation in the page's first lines.
- **523, in part.** Quote says "perhaps a separate opinion" of a dissent under what may be the case's own citation, and is not held up by a very long line.
- **650.** A librarian's pause uses up at most 12 s of `restore_days`. So does a commit that takes longer, and versions are then erased that much later.
- **524.** A brief no longer gets the citations in its table of authorities as its own.
- **525.** Of two uploads of one name through the API with `replace=false`, one gets 409.
- **403.** The API's list is never older than a document that it has returned. In the rare case that it cannot keep up without a download, `/v1/search` gives `no_catalog` until that is done.
- **310.** Once its server is in a roster, an invitation can no longer remove or change that server's card.
- **320.** If a stripe comes back in the middle of `give-up`, the parts of documents that were given up are erased from it. While it is still lost, a purge of such a document is refused, and no checkpoint is made.
- **362.** Writes no longer fail while a new replica fetches the catalog. They take up to 2 s longer then.
- **363.** Relays, librarians and readers without a relay go by most of a cell when a few servers return with a head that a recovered register forgot. A cell that has no such majority is reported as forked up to 1 s later.
- **480.** The page takes fewer lines for running heads, and Quote puts `[…]` where it leaves out one of those or a footnote.
- **481.** Text that is sideways or upside down in a PDF is found, and reflowed in order. A long PDF with such pages must be put again to mend its stored text.
  For this and for 400, the index of the text and the indexer's cache are now in format 3. They are made anew, and until then the text cannot be searched.
- **420.** In a small library with a long `settling_ms`, a put beside a folder's upload no longer ends with an unknown outcome. A checkpoint may be named some seconds later.
- **421.** A cell that starts all at once waits to hear from the cells of other slices too, and one of those that runs ends the wait. While a whole slice is down, such a cell no longer serves the catalog.
- **422.** After an interrupted retirement the cell that stays keeps its sealing keys up to date. A retired server makes none, and refuses `GetOpeningKeys`.
- **423.** A server is `blocked` while a write to its disk has been under way for over 8.8 s.
- **424.** Servers that are behind and have no room for the new pieces beside the old now heal, also when they are more than 6.
- **426.** The file register takes no lock, so a paused librarian holds up no other. Stop all librarians that share one before you upgrade any.
- **470.** No checkpoint is made beside a lost stripe or volume just after the servers have started, so `give-up` keeps the earlier versions.
- **471.** After `give-up`, an `older` PDF is restored with its text. An `older` text always comes back as a document of its own.
- **472.** A starting librarian takes the servers' roster before it commits. At a revocation, the writes in its queue take one more try.
- **473.** A `blocked` server that has yet to make sure of its head no longer ends another replica's wait.
- **474.** `publish --gone` refuses to retire a cell for a waiting one that could not rebuild its pieces. A waiting server answers `GetLacking` from its disk (part of version 3).
- **340.** A reader's first pin has the keys of servers that are late or have just been reset. It waits up to 0.8 s for them, where it was 0.2.
- **341.** A reader without a relay waits up to 1.5 s for spare answers, where it was 0.4, so a late server no longer leaves liars uncorrected.
- **460.** In the TypeScript reader, a stream of plain reads or searches no longer starves a long read, which gets every second step.
- **461.** A revoked librarian that is left running no longer leaves writes in doubt. Its status says that it does not reach the servers, and writers then check the roster first, for up to 1 s.
- **462.** The page no longer shows an upload named `NAME.txt` as the text of a long PDF. Programs that use `orText` should ask `Reader.isTextAt`.
- **463.** A `put` of a folder that was suspended goes on with the remaining files.
- **464.** A reader without a relay waits for the spare answer of a server that is up to 0.5 s away, where it was 0.3. A server that has just fallen silent can slow such a read by up to 0.5 s more.
- **465.** The TypeScript `put` refuses anything but a `Uint8Array`, where it could store other bytes.
- **360.** `status` calls a server `lying` if most of the relays that use its cell say so. Run etcd 3.5 or later, or with `--pre-vote`.
- **361.** Servers remove what a stolen librarian staged under a number that no commit would reach.
- **370.** `restore NAME` asks for `--before` if the log has lost pages since the entry that it would undo. It used to bring back an older version than the last.
- **311.** An index that would outgrow its header leaves out the text of the richest documents, and lists them under `is:scan`. It used to stop being updated. The indexer's `Settings` have `header_bytes`.
- **312.** A server that starts takes its peers' roster before it is ready.
- **441.** `put --details` takes each element of a JSON array of citations as one citation. It used to split them again, and could then refuse a whole export.
- **442.** An import stores the exported text of a long PDF, where it made one anew or silently none. It exits with 2 if a text is damaged or missing, or cannot go with its PDF.
- **443.** Each line of an export's index has `guessed`, the details that were only guessed. An import gives each name exactly its exported details: it guesses no others, and keeps none that the name had.
- **30.** The limit on uploads counts the catalog, at the servers and at the librarian, and then applies to changes of details too. Beyond about 600,000 documents, [see whether your nodes need more memory](../docs/capacity.md#servers).
- **427.** `status`, `doctor` and `v1/status` wait up to about 5 s for servers that are catching up, and for relays that have yet to see them back, before they report an outage.
- **449.** A slow upload is no longer refused beside an import. A librarian keeps two minutes of receipts, in up to 50 MB.
- **451.** A node limits glibc to one heap more than it has threads for messages, unless `MALLOC_ARENA_MAX` is set. On one machine that cost no speed that we could measure.
- **512.** A running cell that hears of a replica which its disks are too old to know waits for that one, and no longer answers with replaced bytes. A server that missed `publish` asks its peers before it attests again. No format or message changes.
- **512.** Repeating `tenant publish` no longer ends that wait. No format or message changes.
- **634.** `publish --gone` no longer counts volumes that a waiting cell has not read, so with a large archive it must be repeated until they are. No format or message changes.
- **547.** A server that its peers shut out is `catching-up` too, and `/ready` says why.
- **547.** A server that has been cut off for 20 s is `catching-up`, and `/ready` fails. It takes about 2 s to be ready again afterwards.
- **540.** A relay or librarian whose disk is full takes new rosters, and stores them later.
- **541.** A server that cannot write no longer keeps every later commit in memory.
- **720.** A paused or killed reader of PDFs no longer passes for a PDF without text. If it is killed, `put` stores nothing of that document, and `index` publishes the rest and fails. `put` names each long PDF of which it could make no text. The text that Rust's `put_with` takes is an `io::Result`. No format or message changes.
- **542.** A node no longer ends when it cannot write its log.
- **543.** A librarian sizes each commit by the pace of the last, so that many corrections at once get through a slow line.
- **721.** A case is found by citations such as `19 I&N Dec. 211` and `5 U.S. (1 Cranch) 137`, among its details, and no longer by `5 U.S. 1` for the latter. No format or message changes.
- **780.** Quote says "perhaps a separate opinion" again under heads such as `Opinion by Judge Holt, dissenting`.
- **781.** `6 U.S. (1 Cranch) 137` no longer confirms the case at `5 U.S. (1 Cranch) 137`, and the letter of `1201(A)` no longer lists unrelated names. No format or message changes.
- **544, 545.** A server recovers by itself from a passing failure to read the archive, or to remove files.
- **548.** `status` through a relay learns of a roster that replaced the first server.

## Nodes

- **[Sealing keys](../docs/protocol.md#sealing-keys) change every hour, and are never on disk,** so a later theft opens no recorded query. Cards and `keys.toml` no longer have one, and
  `node init --sibling` is gone. The servers of one share, in all slices and replicas, must now be able to reach one another.
- **[`lanternfold doctor`](../docs/monitoring.md) says what is wrong and what to do,** for a tenant or an operator. There are new metrics and alerts for clocks,
  disks, certificates, the provider, builds, congestion control, old sealing keys and an index that is behind. `/ready` fails while a front has an expired certificate or lacks the provider.
- **nginx's settings need a `geo` block** ([the guide](../docs/web.md#host-the-page) has it). One address gets 64 connections to a front, unless it is an office's,
  and nginx starts though a front's name is unknown.
- A page writes through another librarian if one's clock is ahead. `tenant publish` and `revoke` wait for silent nodes once in each round.
- `tenant sign` refuses several librarians unless all use etcd, and `node init` refuses a share that does not exist.
- **`status` exits with 4 in an outage,** and has a column for operators. Operators have [a guide of one page](../docs/operators.md).
- An idle node's work [no longer grows](measurements/idle-work.md) with the number of cells.
- A relay whose own replicas are out now tries again those that were out earlier, and a reader's relays lie far apart in the roster.
- One reader, even with a server's help, can no longer keep others from a relay. Servers that are still loading are reported as an outage.
- With 6 servers down, relays ask the rest for 4.5 MB a retrieval in place of 3 MB, so that one late server costs no second round trip.
- `tenant publish` replaces servers only while 34 others hold the documents, and the new `node discard` deletes a disk only then. **Follow the new order of
  [Replace a machine](../docs/machines.md#replace-a-machine) and [Go back](../docs/upgrading.md#go-back):** the old recipes could lose documents.
- `tenant init`, `tenant sign` and `node init` refuse a folder that has lost a file, and a tenant's folder from an old backup cannot undo later rosters.
- Nodes ask for the congestion control BBR. The setting `congestion_control` [chooses another](../docs/monitoring.md).
- A server with up to 4 cores no longer falls silent while it builds a checkpoint.
- Every message is [charged before it is served](../docs/protocol.md#limits), cancelled ones too, and relays have rates as servers do. Writers take turns at the librarian.
- A reader's rate also pays for the calls that a relay makes to find history for it.
- A stranger's HTTP/2 requests can no longer take gigabytes of a front's memory. A request's headers may now have 4 KiB under HTTP/2.
- The librarian compresses uploads afresh, and refuses one that does not expand.
- A server no longer takes a sound piece in an earlier folder format for a damaged one, and rewrites it.

## The page

- Citations are links, Back and Forward keep the place, any text can be reflowed, and **Quote** copies words with their citation. A writer can correct details.
- If `zstd.wasm` or a worker does not arrive, the page says that it cannot start, where it used to wait for ever. It tries `zstd.wasm` three times.
- A long scan no longer opens as its clerk's stamp, a printed PDF has its text, and focus moves to a document when it opens.
- A device with a large library now keeps about 100 MB for searching, where it kept 40 MB, and a later visit starts sooner.

## Privacy and security

- A relay can no longer [time what a page draws](../docs/privacy-in-a-browser.md#who-can-time-a-page) by pinging it, through another tab, or by its refreshes.
  A PDF of nested patterns no longer hangs the page.
- Of two files with one name that are dropped on the page together, the second no longer replaces the first without asking.
- A relay or server that hangs up can no longer [time the Rust reader's decoding](decisions/a-busy-pause.md). A retrieval now keeps one core busy for its pause.
- Nothing that a [revoked librarian](../docs/machines.md#replace-a-librarian) signed is accepted any more, and servers and devices that stored a forged head
  recover by themselves (but see [bug 661](bugs/bug-661-a-displaced-head-outlasts-a-revocation.md) for a device whose honest head the thief displaced). Revoking is also how a dead librarian leaves the roster, and writers follow its successor.
- The page signs in through a window of its own, always asks who is there, and stores no key or token, so a reload signs the person out. Signing out revokes the refresh token.
  Nodes refuse a token with several audiences and no `azp`, or with an old `auth_time`. Readers' pages no longer call librarians.
- `lanternfold open` listens on a new loopback address at each start. With `LANTERNFOLD_ROOM_TOKEN` it stays on `127.0.0.1` and serves only the API.
- A search result that the library does not know by the typed citation says so: in the page, on standard error, and as `unconfirmed` in JSON.
- Details that a writer gave outlast a plain `put`; `--clear-details` drops them. A long PDF that a short one has just replaced opens, and finding and copying cross soft hyphens.
- Both readers refuse the [same forks](../docs/vectors/README.md#forks), also after a fresh start or an interrupted catch-up.
- The reader is now [two halves](../docs/privacy-argument.md#the-two-halves-of-a-reader) that share no thread, so a peer that times the reader's
  reactions, for example by hanging up, cannot time its decoding.
- A reader takes no single relay's refusal, stall or slow reply as final. Servers sign their load, so a lone relay cannot feign overload while they are idle.
- A relay's probes now look like readers' retrievals, and it leaves a server out only on proof that it answered wrongly. `status` says which relays do so.
- A reader without a relay corrects wrong answers with the same work for every document and error. Multiplication in the field no longer uses masks,
  which the compiler could turn into branches on secrets.
- A node keeps a file that it cannot read until it has a checked copy, and refuses a folder in another format.
- One server or one writer can no longer stall the others. The threat model lists [what is still not defended](../docs/hostile-parties.md#what-is-not-defended).
- A server that joins a share gets none of its earlier sealing keys, so a thief of the root key cannot open past queries. A new cell is ready about 8 s later for it.
  [A hostile review](../testing/audit/results/hostile-review-d7075b0.md) found this and nine lesser faults.
- Builds from `fb8d425` up to but not including `72c18d0`, none of which was a release, let a relay [learn about the document asked for](measurements/hostile-review.md). Do not run them.

## Added

- **[Searching the text](../docs/search.md#searching-the-text)** privately: `search --text`, `search --citing`, the page, and both readers' packages. The tenant
  [runs an indexer](../docs/importing.md#index-the-text), with `index` or the unit `lanternfold-indexer`. `up` runs one by itself, unless given `--no-indexer`.
- `tenant invite`, `node init --invitation` and `tenant enrol`, so that the tenant need not compare each card by hand.
- The library can hold [an index of its text](../docs/protocol.md#the-index-of-the-text), whose blocks readers fetch privately. A credential with the new role `indexer`
  may read everything and replace that index, and nothing else. Each server runs a second, small scan for it. A search counts as 4 retrievals against a credential's rate.
- **[Scanning on a graphics card](../docs/graphics-cards.md):** `scan = "gpu"`, in the package `lanternfold-gpu` or a build with `--features gpu`. It has not yet run on a real card.
- **[Reading in a browser](../docs/web.md)** with nothing installed. Relays and librarians can have an [HTTPS front](../docs/web-api.md), people sign in through
  the tenant's OpenID Connect provider, and `tenant page` writes the static site.
- **A reader in TypeScript**, in `web/reader`, for browsers and Node.js.
- **Long documents** of up to 4 MiB, once the tenant runs `tenant allow-long-documents`. `get --long` retrieves one, which shows the servers that
  a long document was asked for. A plain `get` of one exits with the new code 8, and the HTTP API answers 409.
- **[Details and search](../docs/search.md).** Documents have a title, citations, a docket number, a court and a date, given at upload or read from their
  headings. Search covers them, with filters and pages, and export and import keep them.
- **Versions.** Nodes settle on a wire version, or say who must upgrade. `--version`, `status` and the metric `lanternfold_build_info` name the build.
  Operators can [upgrade](../docs/upgrading.md#upgrade) and [go back](../docs/upgrading.md#go-back) one at a time.
- **A [Debian package](../docs/operators.md#set-up)** with the unit, manual pages, completions and the page.
- **[The protocol](../docs/protocol.md)** is written down, with [known answers](../docs/vectors/README.md) for whole retrievals.

## Changed

- Documents are compressed at upload, so there is less to store and scan.
- Servers scan with a new kernel, and answer in sums that fit the number of servers that are up. An overloaded library has retrievals wait before it refuses them.
- A new device fetches only a small index before its first retrieval. Names and details are a separate download.
- Servers build a checkpoint a few at a time, rather than all at once.
- A writer whose librarian cannot reach the servers turns to one that can. In the simulation, a write in an outage is refused within 5 s even
  when the register is slow. [The audit](measurements/verdicts-until-4d0bcc67.md#what-else-is-promised) now finds the same with real processes.
