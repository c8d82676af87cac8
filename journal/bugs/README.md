# Bugs

Reviews made within the project, apart from the code, found bugs 1 to 69 at `d7075b0`. Those from 100 on were found while these were being fixed, and those from 1000 on at `28db192e` or since. Each entry says how
the bug showed, its cause, its fix, its test and what the fix cost. [The known issues](../../docs/known-issues.md) say what to do about those that are open,
and [the old changelog](../changes-until-4d0bcc67.md) has the fixes as a user saw them.

## Still open

| Bug | What happened | State |
| --- | --- | --- |
| 222 | [A relay that poses as a slow line puts off the refusal in an outage](bug-222-a-posing-relay-puts-off-a-refusal.md) | Open for a reader with no honest relay |
| 360 | [Older failures that the journal had left unmended](bug-360-older-entries.md) | Partly fixed |
| 400 | [A search of the text missed documents that had the quoted phrase](bug-400-a-quoted-phrase-was-missed.md) | Partly fixed |
| 451 | [A node's memory creeps in a long run](bug-451-memory-creeps.md) | Open again |
| 464 | [A server that was 300 ms away left three liars uncorrected](bug-464-a-distant-server-left-liars-uncorrected.md) | Partly fixed |
| 705 | [A device that talks only to servers did not find the cell that replaced them](bug-705-a-direct-device-missed-a-new-cell.md) | Partly fixed |
| 715 | [During restarts in turn, keys changed faster than a long line could learn them](bug-715-keys-changed-faster-than-a-long-line.md) | Partly fixed |
| 830 | [A thief's list of names that does not open](bug-830-a-thiefs-list-that-does-not-open.md) | Open |
| 831 | [Nobody rebuilt a checkpoint that every server had lost](bug-831-a-checkpoint-on-no-disk.md) | Partly fixed |
| 1015 | [`replace-root` went back to replaced servers, or left some serving old versions](bug-1015-back-to-replaced-servers.md) | Partly fixed |
| 1031 | [No server started if all had lost the newest checkpoint](bug-1031-a-checkpoint-on-no-disk.md) | Partly fixed |
| 1057 | [A search found a PDF's blacked-out words](bug-1057-blacked-out-words-are-found.md) | Partly fixed |
| 1064 | [A removed member could fetch earlier documents](bug-1064-earlier-documents-for-a-removed-member.md) | Partly fixed |
| 1066 | [An expired credential's keys open later documents](bug-1066-expired-keys-opened-later-documents.md) | Open |
| 1072 | [A deleted long document was still served, and a search told a deleted document's words](bug-1072-a-deleted-document-was-served-and-probed.md) | Partly fixed |
| 1104 | [Quote changed figures and words](bug-1104-quote-changed-figures-and-words.md) | Partly fixed |
| 1107 | [Cited by said that nothing cites a ruling that is cited](bug-1107-nothing-cited-a-cited-ruling.md) | Partly fixed |
| 1108 | [`--citing` missed citers in silence](bug-1108-citers-were-missed-in-silence.md) | Partly fixed |
| 1109 | [`--citing` and citations' links gave another case](bug-1109-citers-of-another-case.md) | Partly fixed |
| 1117 | [Whole parts of a file were not searched, and nothing said so](bug-1117-parts-are-not-searched.md) | Partly fixed |
| 1118 | [Names were garbled in silence](bug-1118-names-are-garbled.md) | Partly fixed |
| 1123 | [The page's smaller untruths](bug-1123-the-pages-smaller-untruths.md) | Partly fixed |
| 1153 | [A slow line passed for an outage](bug-1153-a-slow-line-passed-for-an-outage.md) | Partly fixed |
| 1155 | [The Node reader failed a burst](bug-1155-the-node-reader-failed-a-burst.md) | Partly fixed |
| 1161 | [On a librarian's slow line, long documents could not be deleted or put together](bug-1161-long-documents-on-a-librarians-slow-line.md) | Partly fixed |
| 1163 | [A distant librarian kept a new member out](bug-1163-a-distant-librarian-kept-a-new-member-out.md) | Partly fixed |
| 1176 | [A device is refused for good if every server has lost one tile](bug-1176-every-server-lost-a-tile.md) | Open |
| 1183 | [Unchanged files were stored again, which fills the archive](bug-1183-unchanged-files-were-stored-again.md) | Partly fixed |
| 1301 | [If every node goes back to one backup, a new device reads replaced versions](bug-1301-every-node-goes-back-to-one-backup.md) | Open |
| 1308 | [After going back, the next migration was called a fork](bug-1308-a-second-migration-was-called-a-fork.md) | Partly fixed |
| 1310 | [A purged version came back as `older` from old copies](bug-1310-a-purged-version-returns-from-copies.md) | Partly fixed |
| 1352 | [400 puts of one name at once take over a minute](bug-1352-a-burst-of-one-name-takes-a-minute.md) | Open |
| 1363 | [Under about 870 kbit/s up, a document of over 6 MB can never be stored](bug-1363-a-long-document-never-uploads-on-a-slow-line.md) | Partly fixed |
| 1380 | [A web page's visible words were dropped in silence](bug-1380-shown-words-were-taken-for-hidden.md) | Partly fixed |
| 1414 | [Deleting other long documents fails a long read](bug-1414-deleting-others-fails-a-long-read.md) | Partly fixed |
| 1440 | [Connections that had died silently refused the next request](bug-1440-dead-connections-refused-a-request.md) | Partly fixed |
| 1444 | [A burst of Node's puts is partly refused beside a paused librarian](bug-1444-a-burst-is-refused-beside-a-paused-librarian.md) | Partly fixed |
| 1445 | [A reader that filled its own line never saw an outage](bug-1445-a-full-line-hid-an-outage.md) | Partly fixed |
| 1446 | [A full line puts off a refusal beyond 5 s](bug-1446-a-full-line-puts-off-a-refusal.md) | Partly fixed |
| 1450 | [One `get` stopped a library that was restored to before a change of root key](bug-1450-a-lost-change-of-root-key.md) | Partly fixed |
| 1470 | [A cloned machine used its pads twice](bug-1470-a-cloned-machine-used-its-pads-twice.md) | Partly fixed |
| 1471 | [Whoever listens at a stopped room's fixed port is sent its token](bug-1471-a-stopped-rooms-port-gets-its-token.md) | Open |
| 1472 | [The time that a list took to open showed its collection's size](bug-1472-opening-a-list-showed-its-size.md) | Partly fixed |
| 1524 | [Restoring everything lets a revoked person in](bug-1524-restoring-everything-let-a-revoked-person-in.md) | Open |
| 1530 | [A second leaver's documents find no room](bug-1530-a-second-leaver-found-no-room.md) | Partly fixed |
| 1560 | [A folder's outcome is unknown while long documents fill the librarian's line](bug-1560-two-folders-on-a-librarians-slow-line.md) | Open |
| 1585 | [A signature hid the name under it](bug-1585-a-signature-hid-a-name.md) | Partly fixed |
| 1586 | [Numbers beside Hebrew and Arabic came in the wrong order](bug-1586-numbers-beside-hebrew-and-arabic.md) | Partly fixed |
| 1587 | [`import` missed a joined table's heading, and stored its titles as texts](bug-1587-a-missed-heading-made-titles-texts.md) | Partly fixed |
| 1601 | [One librarian on a slow line failed puts that the others could take](bug-1601-a-slow-librarian-failed-puts.md) | Open |
| 1742 | [A restored folder could neither revoke nor remove a newcomer](bug-1742-a-restored-folder-could-not-revoke-a-newcomer.md) | Partly fixed |
| 1744 | [An expired version stays whole in `data.before`](bug-1744-an-expired-version-stays-in-copies.md) | Open |
| 1745 | [`give-up` took out a document whose title was corrected by `put`](bug-1745-give-up-dropped-a-retitled-document.md) | Partly fixed |
| 1760 | [Nodes that show signs of life and never answer hold a read for 20 s](bug-1760-nodes-that-never-answer-hold-a-read.md) | Open |
| 1762 | [A read waits without end if the device's storage hangs](bug-1762-a-hung-store-holds-a-read.md) | Open |
| 1763 | [Filler holds a long roster's download, and the first read fails](bug-1763-filler-holds-a-long-roster.md) | Open |
| 1764 | [Silent relays put off the refusal when everything is down](bug-1764-silent-relays-put-off-a-refusal.md) | Open |
| 1765 | [An outage of servers that still run can be refused after more than 5 s](bug-1765-a-partial-outage-is-refused-late.md) | Open |
| 1780 | [On a busy machine, one long read holds up all the reads of a Node reader](bug-1780-a-long-read-holds-up-node-reads.md) | Partly fixed |
| 1783 | [Reads are refused for seconds if six servers wake from an import just as six others go](bug-1783-six-that-wake-are-not-yet-of-use.md) | Open |
| 1800 | [A Node reader that is short of processor time is refused, or stalls](bug-1800-a-starved-node-reader-spirals.md) | Partly fixed |
| 1801 | [A deep overload is called an outage](bug-1801-overload-was-called-an-outage-again.md) | Open |
| 1821 | [`sync --delete` deletes an unchanged file of a folder that a colleague has just put](bug-1821-sync-deleted-what-was-put-again.md) | Open |
| 1878 | [`--exclude` was matched against the folders above the synced one](bug-1878-exclude-matched-a-folder-above.md) | Partly fixed |
| 1890 | [A device's own burst of reads on a slow line is refused as an outage](bug-1890-a-burst-on-a-slow-line-is-called-an-outage.md) | Open |
| 1892 | [A direct read on a full line never finds that a connection has died](bug-1892-a-dead-connection-on-a-full-line.md) | Open |
| 1901 | [With a dead name server, the first `status` reports an outage that is none](bug-1901-a-dead-name-server-makes-status-report-an-outage.md) | Open |
| 1902 | [A distant writer never got past a silent first librarian](bug-1902-a-distant-writer-never-left-a-silent-librarian.md) | Partly fixed |
| 1926 | [A new entry in the folder switched `--exclude` off](bug-1926-a-new-entry-switched-exclude-off.md) | Partly fixed |
| 1962 | [`status` exits with 0 while idle servers' disks are full](bug-1962-status-misses-full-disks.md) | Open |
| 1964 | [After this release's `tenant sign`, `28db192e` cannot revoke](bug-1964-an-earlier-release-cannot-read-a-draft.md) | Open |
| 1981 | [A list's numbers were lost in silence, if a style sheet or an RTF table made them](bug-1981-lists-lost-their-numbers.md) | Partly fixed |
| 1983 | [An underlined subscript in a PDF was read as struck out](bug-1983-an-underlined-subscript-was-struck-out.md) | Partly fixed |
| 2025 | [An unchanged PDF whose text is too long for a slot is stored again](bug-2025-a-pdf-with-too-long-a-text-is-stored-again.md) | Open |
| 2070 | [A purge of another name erased a given-up document's last copy](bug-2070-a-purge-erases-a-given-up-documents-last-copy.md) | Partly fixed |
| 2102 | [Earlier versions of long documents take up to 17 times the disk that they count for](bug-2102-kept-long-versions-outgrow-their-room.md) | Open |
| 2103 | [With a dead IPv6 route and no relay, `status` reports an outage that is none](bug-2103-a-dead-ipv6-route-makes-status-cry-outage.md) | Open |
| 2122 | [A fork stalled Python's `put` of a PDF for as long as the child lived](bug-2122-a-fork-stalled-a-put.md) | Partly fixed |
| 2140 | [`put` or `sync` of an export made after a loss published deleted documents](bug-2140-an-exports-older-was-published.md) | Partly fixed |
| 2181 | [A long read without a relay pauses for up to a minute](bug-2181-a-direct-long-read-pauses-for-a-minute.md) | Open |
| 2182 | [An open reader does not wait for its second name server](bug-2182-an-open-reader-does-not-wait-for-names.md) | Partly fixed |
| 2233 | [A folder that was away for one run stopped every later sync](bug-2233-a-folder-that-was-away-once-stopped-every-sync.md) | Partly fixed |
| 2241 | [Repeated look-ups swamped a slow name server](bug-2241-repeated-look-ups-swamped-a-slow-name-server.md) | Partly fixed |
| 2250 | [A declared loss revives a purged document](bug-2250-a-declared-loss-revives-a-purged-document.md) | Partly fixed |
| 2252 | [A `give-up` puts off other versions' expiry](bug-2252-a-give-up-puts-off-other-versions-expiry.md) | Open |
| 2253 | [A long read that begins again leaves its relay](bug-2253-a-long-read-that-begins-again-leaves-its-relay.md) | Open |

## Closed

| Bug | What happened | State |
| --- | --- | --- |
| 1 | [A commit that landed late destroyed documents that were on all 40 disks](bug-01-late-commit-destroys-its-stripe.md) | Fixed |
| 2 | [Servers removed the last sound version of a stripe on a timer](bug-02-removal-on-a-timer.md) | Fixed |
| 3 | [One lost stripe made every other document unreadable for good](bug-03-a-lost-stripe-stopped-everything.md) | Fixed |
| 4 | [A draft that was corrected let `publish` retire a slice's only cell](bug-04-corrected-draft.md) | Fixed |
| 5 | [`replace-root --stolen` from an old backup took the library back to a retired cell](bug-05-old-backup.md) | Fixed |
| 6 | [A put was acknowledged and never stored, because another writer used its id](bug-06-a-borrowed-id.md) | Fixed |
| 7 | [`restore --writer` overwrote an upload that was acknowledged while it ran](bug-07-a-restore-overwrote-an-upload.md) | Fixed |
| 8 | [A server erased another library's folder, or served it as ready](bug-08-another-librarys-folder.md) | Fixed |
| 9 | [Whoever listened at a stopped room's address received uploads and acknowledged them](bug-09-stopped-room.md) | Fixed |
| 10 | [Writers believed any receipt, even a revoked librarian's](bug-10-a-receipt-on-the-librarians-word.md) | Fixed, with three librarians |
| 11 | [Two clerks replaced each other's upload unasked](bug-11-two-clerks.md) | Fixed |
| 12 | [One unreadable entry lost the rest of a dropped folder](bug-12-a-dropped-folder.md) | Fixed |
| 13 | [A librarian committed under a draft](bug-13-commit-under-a-draft.md) | Fixed |
| 14 | [A replica that came back from old copies answered with replaced bytes](bug-14-replica-from-old-copies.md) | Fixed |
| 15 | [One case's words under another's title, marked "Verified"](bug-15-another-cases-title.md) | Fixed |
| 16 | [`restore --writer` left forgeries, or gave the true PDF a forged text](bug-16-forgeries-after-an-undoing.md) | Fixed |
| 17 | [An altered, cut or partial backup was imported with no complaint](bug-17-import-took-a-damaged-backup.md) | Fixed |
| 18 | [A citation opened a case between other parties](bug-18-a-citation-opens-another-case.md) | Fixed |
| 19 | [A large scan was a blank page, and a sound PDF was called damaged](bug-19-what-the-viewer-leaves-out.md) | Fixed |
| 20 | [`status`, `doctor` and `/ready` were green while no read worked](bug-20-a-dead-library-looked-sound.md) | Fixed |
| 21 | [`ls` exited with 0 on an old catalog, and other false words](bug-21-false-words-of-readers.md) | Fixed |
| 22 | [A server handed its past sealing keys to any key that a later roster listed](bug-22-old-keys-to-new-servers.md) | Fixed |
| 23 | [A leaked sealing key never expired, since a relay could replay its offer](bug-23-leaked-key-never-expires.md) | Fixed |
| 24 | [In WebKit a relay recognised a marked PDF](bug-24-webkit-waits-for-the-drawing.md) | Fixed |
| 25 | [A PDF of 1,719 bytes ended the tab, which showed a relay who opened it](bug-25-a-pdf-ends-the-tab.md) | Fixed |
| 26 | [A thief of the root key kept the tenant out](bug-26-root-thief-keeps-the-tenant-out.md) | Fixed |
| 27 | [`purge` left a long PDF's text](bug-27-texts-that-a-purge-left.md) | Fixed |
| 28 | [Signing out left documents on the screen](bug-28-signing-out.md) | Fixed |
| 29 | [A librarian's thief stopped the library past its revocation](bug-29-a-thief-outlasted-the-revocation.md) | Fixed |
| 30 | [A writer could fill the servers' memory, a card could block a revocation, and two smaller doors](bug-30-four-small-doors.md) | Fixed |
| 31 | [One server stopped browsers from reading, with a number above 2^53](bug-31-one-servers-number.md) | Fixed |
| 32 | [One commit that nobody settled had a TypeScript reader refused for good](bug-32-an-unsettled-commit.md) | Fixed |
| 33 | [The page waited for ever after one failed file, or a new version](bug-33-the-page-waits-for-a-file.md) | Fixed |
| 34 | [Nothing compacted etcd, so writes stopped after about 7 million commits](bug-34-etcd-fills-up.md) | Fixed |
| 35 | [Corrections of a title took the librarian to gigabytes](bug-35-corrections-exhausted-the-librarian.md) | Fixed |
| 36 | [One text stopped the indexer at every start](bug-36-one-text-stops-the-indexer.md) | Fixed |
| 37 | [One forked server failed 40% of reads, and stopped writes and `recover-register`](bug-37-one-forked-server.md) | Fixed |
| 38 | [13 to 16 machines that were lost with their keys could never be replaced](bug-38-thirteen-lost-machines.md) | Fixed |
| 39 | [`recover-register` and `node join`, run as root, locked the node out](bug-39-root-locks-the-node-out.md) | Fixed |
| 40 | [`export` never ended beside a lost stripe, and saved little from copies of different hours](bug-40-export-beside-a-lost-stripe.md) | Fixed |
| 41 | [Commands waited for a lock with no limit and no word](bug-41-waiting-for-a-lock.md) | Fixed |
| 42 | [Formats changed under the same numbers, so sound files were called damaged](bug-42-formats-under-the-same-numbers.md) | Fixed |
| 43 | [Reads failed verification between the two rosters of `replace-root --stolen`](bug-43-between-two-rosters.md) | Fixed |
| 44 | [Two relays overruled a sound third](bug-44-two-relays-overruled-a-third.md) | Fixed |
| 45 | [A relay kept to its own replicas while they were empty or loading](bug-45-relays-kept-to-unready-replicas.md) | Fixed |
| 46 | [A relay took lateness for load](bug-46-lateness-was-taken-for-load.md) | Fixed |
| 47 | [A read waited for an instant at which all 34 links were open](bug-47-waiting-for-every-link.md) | Fixed |
| 48 | [On a slow line a reader's own second tries made its reads fail](bug-48-second-tries-starved-a-slow-line.md) | Fixed |
| 49 | [While writes go on, a retrieval of over 8 s never completed](bug-49-a-long-retrieval-outlives-its-snapshot.md) | Fixed |
| 50 | [A burst was shed although it would have been served in time](bug-50-a-burst-was-shed-too-early.md) | Fixed in the simulation |
| 51 | [Overload, or a reader's own stall, was called an outage](bug-51-overload-was-called-an-outage.md) | Fixed |
| 52 | [A reader did not go back to servers that had recovered](bug-52-servers-that-were-back-were-not-asked.md) | Fixed |
| 53 | [When 6 return from a long absence and 6 others go, reads are refused](bug-53-an-outage-that-moves.md) | Fixed |
| 54 | [A large `put` had files refused, and a woken librarian delayed a refusal](bug-54-writes-refused-wrongly-or-late.md) | Fixed |
| 55 | [A page is refused while every relay is out](bug-55-page-needs-a-relay.md) | Fixed |
| 56 | [Tests that failed by chance](bug-56-tests-that-fail-by-chance.md) | Fixed |
| 57 | [Seeds failed by chance](bug-57-seeds-that-fail-by-chance.md) | Fixed |
| 58 | [The checkers excused broken promises](bug-58-checkers-excuse-broken-promises.md) | Fixed |
| 59 | [The audit's one tracer stalled sound servers](bug-59-one-tracer-stalls-sound-servers.md) | Fixed |
| 60 | [An interrupted `publish` left a retired cell serving stale documents](bug-60-interrupted-publish.md) | Fixed |
| 61 | [A write that was applied was called refused](bug-61-an-applied-write-called-refused.md) | Fixed |
| 62 | [A room that stayed open went on searching a thief's catalog](bug-62-room-keeps-a-thiefs-catalog.md) | Fixed |
| 63 | [The room's API stored one name over another, a range as the whole, or nothing](bug-63-room-stores-something-else.md) | Fixed |
| 64 | [An interrupted `revoke` was dropped by the next command](bug-64-interrupted-revoke.md) | Fixed |
| 65 | [The page said "Not stored" of a file that was stored](bug-65-not-stored-of-a-stored-file.md) | Fixed |
| 66 | [`purge` reported success, and a piece stayed on disk after one failed removal](bug-66-failed-removal.md) | Fixed |
| 67 | [A page that could not parse its stored catalog failed at every visit](bug-67-a-stored-catalog-in-the-page.md) | Fixed |
| 68 | [Under `open`, honest answers were said to fail verification](bug-68-open-cries-failed-verification.md) | Fixed |
| 69 | [The planted bugs in settling were caught by a lucky seed](bug-69-a-planted-bug-hung-on-one-seed.md) | Fixed |
| 100 | [One signed manifest froze a server for good](bug-100-one-manifest-froze-a-server.md) | Fixed |
| 101 | [After throttling a download, a relay could hold the next pin for ever](bug-101-a-throttled-download-was-never-late.md) | Fixed |
| 102 | [The TypeScript reader did not say which version it speaks](bug-102-the-page-named-no-version.md) | Fixed |
| 103 | [A node took 4.4 s to stop, where 4 are promised](bug-103-slow-stop.md) | Fixed |
| 104 | [Storing a roster waited for the folder's lock without limit, on a network thread](bug-104-storing-a-roster-hangs.md) | Fixed |
| 105 | [A put in doubt could be told that its version was not kept](bug-105-a-missing-version-ended-any-write.md) | Fixed |
| 106 | [A device that needs over a second for each set never finished a long retrieval](bug-106-a-very-slow-device.md) | Fixed |
| 107 | [25 of 100,000 seeds still failed](bug-107-seeds-left-by-the-long-search.md) | Fixed |
| 108 | [In an outage, settling took up to 10 s to say so](bug-108-settling-in-an-outage.md) | Fixed |
| 110 | [A new writer waited for silent servers one after another](bug-110-silent-neighbours-in-turn.md) | Fixed |
| 190 | [`replace-root --stolen` left a cell that the backup did not know of serving stale documents](bug-190-a-cell-the-backup-never-knew.md) | Fixed |
| 191 | [An old backup's versions overtook the real ones, and took the library back to a retired cell](bug-191-an-old-backup-overtakes.md) | Fixed |
| 192 | [A server called itself ready with a head that no longer counted](bug-192-ready-with-a-void-head.md) | Fixed |
| 200 | [`give-up` destroyed documents that were sound on every disk, if writes had gone on](bug-200-giving-up-late-destroyed-sound-stripes.md) | Fixed |
| 201 | [`give-up` destroyed stripes whose files the servers merely could not read](bug-201-an-unreadable-file-counted-as-lost.md) | Fixed |
| 202 | [A librarian's thief could still abort servers for good, or leave what could not be given up](bug-202-a-thief-aborted-servers-and-stopped-giving-up.md) | Fixed |
| 203 | [Behind a mark of loss, a rewritten log passed `log --continues`](bug-203-a-rewritten-log-passed-for-a-longer-one.md) | Fixed |
| 204 | [`give-up` promised an earlier version in a library that keeps none](bug-204-older-where-nothing-is-kept.md) | Fixed |
| 210 | [`node discard` deleted a replaced server's disk without knowing that the others were whole](bug-210-discard-without-evidence.md) | Fixed |
| 211 | [`node discard` deleted whatever else was in a server's folder](bug-211-discard-took-other-files.md) | Fixed |
| 212 | [A tab that was opened under a thief failed every verification after `replace-root --stolen`](bug-212-a-tab-kept-the-thiefs-number.md) | Fixed |
| 220 | [A relay that posed as a slow line used up a long retrieval](bug-220-a-posing-relay-used-up-a-long-retrieval.md) | Fixed |
| 221 | [A relay that dripped a download used up the deadline](bug-221-a-dripped-download-used-up-the-deadline.md) | Fixed |
| 223 | [The rate of a download could time a drawing](bug-223-a-download-timed-a-drawing.md) | Fixed |
| 230 | [`restore --writer` left a PDF without its text, and said nothing](bug-230-a-text-was-not-put-back.md) | Fixed |
| 231 | [One writer could leave everybody's writes in doubt](bug-231-a-writer-held-up-every-proof.md) | Fixed |
| 232 | [After the log had lost pages, a write was refused for a change that never was](bug-232-refused-after-a-loss.md) | Fixed |
| 233 | [`restore --writer` removed an upload whose entry in the log was lost](bug-233-an-upload-in-lost-pages.md) | Fixed |
| 240 | [After a revocation, a page could show a sound document under a thief's title](bug-240-a-thiefs-title-after-a-revocation.md) | Fixed |
| 241 | [Some slow devices still never finished a long retrieval](bug-241-a-set-that-ends-after-the-deadline.md) | Fixed |
| 242 | [The page waited for ever for a search worker that neither answered nor failed](bug-242-a-silent-search-worker.md) | Fixed |
| 243 | [Tests of the page and the TypeScript reader failed on a very busy machine](bug-243-web-tests-on-a-very-busy-machine.md) | Fixed |
| 244 | [On a starved device a long retrieval has no limit, and plain reads wait behind it](bug-244-a-starved-device-waits-without-limit.md) | Fixed |
| 245 | [A revoked person was told of an outage](bug-245-a-revocation-passed-for-an-outage.md) | Fixed |
| 246 | [Behind a relay, servers saw the nonce of a reader's pin](bug-246-servers-saw-the-nonce-of-a-pin.md) | Fixed |
| 300 | [`status` reported an outage for a moment, though never more than 6 were down](bug-300-status-says-outage-after-a-change.md) | Fixed |
| 301 | [A write whose pass expired halfway was left in doubt, and the librarian was blamed](bug-301-an-expired-pass-blames-the-librarian.md) | Fixed |
| 310 | [Whoever read a used invitation could delete or redirect its server's card](bug-310-a-used-invitation.md) | Fixed |
| 311 | [One writer could make the index of the text too large to be updated](bug-311-an-index-outgrew-its-header.md) | Fixed |
| 312 | [A server that had been away was ready before it had the newest roster](bug-312-ready-with-an-old-roster.md) | Fixed |
| 320 | [Parts of a document that was given up could outlast its purge](bug-320-parts-left-in-a-stripe-that-came-back.md) | Fixed |
| 340 | [A new reader lacked the keys of servers that were up](bug-340-a-first-pin-lacked-keys.md) | Fixed |
| 341 | [One late answer left three liars uncorrected](bug-341-a-late-answer-left-liars-uncorrected.md) | Fixed |
| 361 | [What a stolen librarian staged under a high number stayed for ever](bug-361-staged-for-ever.md) | Fixed |
| 362 | [Writes were refused while a new cell fetched the catalog over a slow line](bug-362-writes-wait-for-a-new-cell.md) | Fixed |
| 363 | [Reads failed for a moment when a head surfaced that a recovered register forgot](bug-363-a-forgotten-head-surfaces.md) | Fixed |
| 370 | [`restore NAME` brought back an older version than the last, if the log had lost pages](bug-370-restore-passed-over-lost-pages.md) | Fixed |
| 380 | [A build of the tests copied a folder that Cargo was changing](bug-380-a-build-copied-a-changing-folder.md) | Fixed |
| 401 | [The pages of a search of the text skipped and repeated documents](bug-401-pages-of-a-text-search-skipped.md) | Fixed |
| 402 | [`put --details` dropped an entry, or stored another file under its name and title](bug-402-a-list-stored-the-wrong-file.md) | Fixed |
| 403 | [The API's description said that a retrieval refreshes the list of names](bug-403-a-retrieval-does-not-refresh-the-list.md) | Fixed |
| 420 | [Beside a folder's upload, stored writes ended with an unknown outcome](bug-420-checkpoints-outran-settling.md) | Fixed |
| 421 | [A slice that came back from old copies gave replaced bytes, and an old catalog](bug-421-a-slice-from-old-copies.md) | Fixed |
| 422 | [After an interrupted retirement, the cell that stayed lost its sealing keys](bug-422-keys-after-an-interrupted-retirement.md) | Fixed |
| 423 | [A server whose disk hung called itself ready](bug-423-a-hung-disk-looked-ready.md) | Fixed |
| 424 | [Seven servers from old copies filled their disks and never healed](bug-424-full-disks-waited-for-each-other.md) | Fixed |
| 425 | [With replicas and `settling_ms = 0`, two readers can differ over a write](bug-425-replicas-differ-over-a-write.md) | No longer applies |
| 426 | [A librarian that was paused with the file register's lock stopped all writes](bug-426-a-paused-librarian-held-the-file-register.md) | Fixed |
| 427 | [`status` reported an outage while servers that were catching up answered](bug-427-status-calls-catching-up-an-outage.md) | Fixed |
| 441 | [One corrected citation made a whole export refuse to import](bug-441-citations-that-refused-an-import.md) | Fixed |
| 442 | [An import silently dropped a text that it could not make anew](bug-442-texts-that-an-import-dropped.md) | Fixed |
| 443 | [After an import, a replaced document kept the other case's title](bug-443-guesses-that-an-import-made-firm.md) | Fixed |
| 444 | [`replace-root --stolen` from an older backup erased kept versions](bug-444-a-new-root-key-erased-kept-versions.md) | Fixed |
| 445 | [`publish` exited with 0 without the change that had been signed](bug-445-a-revocation-displaced-a-draft.md) | Fixed |
| 446 | [`publish` took a reply at a server's old address for one at its new address](bug-446-a-reply-at-the-old-address.md) | Fixed |
| 447 | [`replace-root --stolen` stopped a sound library if 7 to 10 servers had been replaced since the backup](bug-447-going-back-to-seven-replaced-servers.md) | Fixed |
| 448 | [`restore --writer` dropped the text of a long PDF whose own name ends in `.txt`](bug-448-a-text-restored-before-its-pdf.md) | Fixed |
| 449 | [A slow upload was refused while somebody imported small files](bug-449-a-slow-upload-beside-an-import.md) | Fixed |
| 450 | [After a blackout, a reader on a slow line was refused for 8 s](bug-450-a-slow-line-after-a-blackout.md) | Fixed |
| 452 | [An import passes over a text in silence if a document has taken its name](bug-452-an-import-passes-over-a-taken-name.md) | Fixed |
| 460 | [Plain reads starved a long one in the TypeScript reader](bug-460-plain-reads-starved-a-long-one.md) | Fixed |
| 461 | [A revoked librarian that was left running made writes fail](bug-461-a-revoked-librarian-failed-writes.md) | Fixed |
| 462 | [The page showed another upload as a long PDF's own text](bug-462-another-upload-as-a-pdfs-text.md) | Fixed |
| 463 | [A suspended `put` of a folder blamed the library, and dropped the rest](bug-463-a-suspended-put-blamed-the-library.md) | Fixed |
| 465 | [The TypeScript `put` acknowledged other bytes than those of a `Uint16Array`](bug-465-put-of-a-wider-array.md) | Fixed |
| 470 | [A checkpoint was made beside a lost volume just after a start](bug-470-a-checkpoint-just-after-a-start.md) | Fixed |
| 471 | [After `give-up`, an `older` PDF was restored without its text](bug-471-an-older-pdf-without-its-text.md) | Fixed |
| 472 | [A librarian that had missed a revocation committed the revoked writer's upload](bug-472-a-librarian-that-missed-a-revocation.md) | Fixed |
| 473 | [A blocked server ended a replica's wait, though it was waiting too](bug-473-a-blocked-server-counted-as-running.md) | Fixed |
| 474 | [`publish --gone` retired a cell for one that did not hold the documents](bug-474-retiring-for-an-unfilled-cell.md) | Fixed |
| 475 | [One lost volume kept `publish --gone` from ending an outage](bug-475-no-way-to-retire-a-lost-cell.md) | Fixed |
| 476 | [`publish --gone` retired the only whole cell for one of old copies](bug-476-a-waiting-cell-of-old-copies.md) | Fixed |
| 480 | [Quote silently left out lines of the body, and the reflowed view put them out of order](bug-480-quote-dropped-lines.md) | Fixed |
| 481 | [A PDF's sideways text was cut into letters, and never found](bug-481-sideways-text.md) | Fixed |
| 490 | [The test of torn writes sometimes tore nothing that was needed](bug-490-torn-writes-that-harmed-nothing.md) | Fixed |
| 491 | [A write is left in doubt after more than 5 s, if an outage begins just after its receipt](bug-491-a-late-doubt-after-a-receipt.md) | Fixed |
| 492 | [A new address of the sign-in provider let revoked people back in](bug-492-a-new-issuer-undid-revocations.md) | Fixed |
| 493 | [A device cannot notice a fork that lies behind the oldest manifest](bug-493-a-fork-behind-the-oldest-manifest.md) | Fixed |
| 494 | [A hostile server can make a new device without a relay miss its deadline](bug-494-a-hostile-server-holds-up-a-newcomer.md) | Fixed |
| 495 | [A relay that has just resumed answers for a second in an outage](bug-495-a-resumed-relay-reads-through-an-outage.md) | Fixed |
| 496 | [A test waited for ever for a node that had ended](bug-496-a-test-waited-for-a-node-that-had-ended.md) | Fixed |
| 497 | [A write was refused just after going back to servers that a thief had retired](bug-497-a-write-refused-after-going-back.md) | Fixed |
| 500 | [`restore NAME` brought back an older version in place of a lost one](bug-500-restore-passed-over-a-lost-version.md) | Fixed |
| 501 | [A mistyped address of the only librarian was published](bug-501-a-mistyped-librarian.md) | Fixed |
| 502 | [Repeating a finished `publish` failed once the retired cell was off](bug-502-a-finished-retirement-could-not-be-repeated.md) | Fixed |
| 503 | [`replace-root --stolen` took a raised `restore_gigabytes` back](bug-503-a-larger-archive-went-back.md) | Fixed |
| 504 | [A waiting cell with 33 sound disks could never be read, exported or healed](bug-504-33-sound-disks-could-not-be-used.md) | Fixed |
| 505 | [Gone machines could not be replaced once a stripe was lost, so it could not be given up](bug-505-gone-servers-of-a-cell-that-lost-a-stripe.md) | Fixed |
| 506 | [`--accept-losses` did not retire a lost cell for one that runs and lacks something](bug-506-accept-losses-refused-a-running-cell.md) | Fixed |
| 507 | [An export failed on a line of 10 Mbit/s](bug-507-an-export-failed-on-a-slow-line.md) | Fixed |
| 508 | [Revoking a librarian endorsed a replica of old copies, and acknowledged writes were dropped](bug-508-a-revocation-endorsed-old-copies.md) | Fixed |
| 509 | [`restore --writer` passed over a thief's deletion once a later forgery had been removed](bug-509-a-removal-hid-an-earlier-deletion.md) | Fixed |
| 510 | [An export never ends while documents are replaced faster than its line carries their stripes](bug-510-an-export-never-ends-beside-replacements.md) | Fixed |
| 511 | [`publish` retired the only current cell for one of old copies that said it was ready](bug-511-retiring-for-a-ready-cell-of-old-copies.md) | Fixed |
| 512 | [A cell from copies older than its replica answers with replaced bytes, though a librarian knows better](bug-512-copies-from-before-a-replica.md) | Fixed |
| 513 | [`--accept-losses` did not retire a lost cell of which 21 to 23 servers ran](bug-513-a-lost-cell-with-21-servers.md) | Fixed |
| 514 | [Revoking a librarian endorsed copies that were older than the replica](bug-514-endorsing-copies-from-before-a-replica.md) | Fixed |
| 515 | [A second `restore --writer` left a long PDF's text deleted](bug-515-a-deleted-text-behind-a-forged-one.md) | Fixed |
| 516 | [Revoking a librarian drops the last acknowledged write, if the cell started under a head that it cannot follow](bug-516-a-revocation-drops-the-last-write.md) | Fixed |
| 520 | [`get -o` replaced a link, and made a private file readable by all](bug-520-get-replaced-a-link.md) | Fixed |
| 521 | [A PDF that is scanned in part was not listed by `is:scan`](bug-521-a-partly-scanned-pdf-was-not-listed.md) | Fixed |
| 522 | [An import made a search of the text miss older documents](bug-522-an-import-hid-indexed-documents.md) | Fixed |
| 523 | [Quote passed dissents off as the court's words, and one holding as a concurrence](bug-523-a-dissent-was-quoted-as-the-court.md) | Fixed |
| 524 | [A brief took the citations in its table of authorities for its own](bug-524-a-brief-took-the-citations-of-its-table.md) | Fixed |
| 525 | [An upload through the API with `replace=false` replaced another](bug-525-two-uploads-took-one-free-name.md) | Fixed |
| 530 | [`get` of several names followed links, and overwrote files that nobody had named](bug-530-get-followed-links-that-nobody-named.md) | Fixed |
| 540 | [A librarian or relay with a full disk never took a new roster](bug-540-a-full-disk-kept-out-a-roster.md) | Fixed |
| 541 | [A server that could not write kept every later commit in memory](bug-541-a-dead-disk-filled-the-memory.md) | Fixed |
| 542 | [A node ended when it could not write its log](bug-542-a-full-log-ended-a-node.md) | Fixed |
| 543 | [A folder of corrections was refused if the librarian's line was slow](bug-543-a-commit-too-large-for-the-line.md) | Fixed |
| 544 | [Volumes that could not be read for a moment were never read again](bug-544-volumes-were-not-read-again.md) | Fixed |
| 545 | [A server stayed `blocked` long after it could remove files again](bug-545-blocked-after-a-failed-removal.md) | Fixed |
| 546 | [After servers restart, a query can reach a deleted document for 8 s more](bug-546-a-restart-reopens-a-deleted-document.md) | Fixed |
| 547 | [A server that is cut off from every node calls itself ready](bug-547-a-cut-off-server-says-ready.md) | Fixed |
| 548 | [`status` never learned of a roster that replaced the first server](bug-548-status-missed-a-roster.md) | Fixed |
| 560 | [After a rollback, a list of lost documents passed for the newest](bug-560-a-lost-list-passed-for-the-newest.md) | Fixed |
| 561 | [A writer could read a snapshot from before its own write](bug-561-a-writer-forgot-its-receipt.md) | Fixed |
| 562 | [`put` was left in doubt when librarians restarted in turn](bug-562-settling-asked-each-librarian-once.md) | Fixed |
| 572 | [A device that has seen a head which never spread cannot list](bug-572-a-head-that-never-spread.md) | Fixed |
| 580 | [`--since` took a time in another zone for UTC](bug-580-a-zone-after-a-fraction.md) | Fixed |
| 581 | [An import made anew a text that had been purged](bug-581-an-import-remade-a-purged-text.md) | Fixed |
| 583 | [A second upgrade by the guide put its copy inside the first one](bug-583-a-second-upgrade-nested-its-copy.md) | Fixed |
| 584 | [An export in an earlier format unties the text of a long PDF whose name is no path](bug-584-an-old-export-unties-a-text.md) | Fixed |
| 600 | [After many deletions and uploads, a search of the text can name the wrong document](bug-600-a-search-names-the-wrong-document.md) | Fixed |
| 601 | [Repeating an upgrade discarded the copies from before it](bug-601-a-repeated-upgrade-discarded-its-copies.md) | Fixed |
| 620 | [The API's list ran ahead of the newest head that the device had seen](bug-620-a-list-ran-ahead-of-the-head.md) | Fixed |
| 621 | [Under `lanternfold open`, the page went back behind what the device had seen](bug-621-a-page-forgot-what-the-device-had-seen.md) | Fixed |
| 622 | [The API searched a list from before what the device had read or written](bug-622-a-search-lacked-what-the-device-had-seen.md) | Fixed |
| 630 | [`/ready` passed for a server with an empty disk](bug-630-ready-with-an-empty-disk.md) | Fixed |
| 631 | [A server went on writing when its data folder was swapped under it](bug-631-a-folder-swapped-under-a-server.md) | Fixed |
| 632 | [A server that had lost its files would not start while it was writing them back](bug-632-pieces-came-back-before-the-head.md) | Fixed |
| 633 | [Messages changed, and the wire version did not](bug-633-messages-changed-under-one-version.md) | Fixed |
| 634 | [A server that started on damaged volumes passed for whole](bug-634-damaged-volumes-passed-for-whole.md) | Fixed |
| 635 | [Going back to retired servers could endorse the thief's snapshot, without its pieces](bug-635-going-back-took-the-thiefs-snapshot.md) | Fixed |
| 636 | [The recorder's episode `late_commit` no longer kept the register away](bug-636-an-episode-that-held-nothing-up.md) | Fixed |
| 637 | [A test started a server again before the old one had ended](bug-637-a-test-restarted-a-node-too-soon.md) | Fixed |
| 640 | [Writes that the library had lost were settled](bug-640-lost-writes-were-settled.md) | Fixed |
| 641 | [A client without a folder forgot what it had written](bug-641-a-client-without-a-folder-forgot-its-receipt.md) | Fixed |
| 642 | [Undoing a thief's purge of a deleted name never ended](bug-642-undoing-a-purge-never-ended.md) | Fixed |
| 650 | [A paused librarian used up the days for restoring](bug-650-a-pause-used-up-the-days.md) | Fixed |
| 661 | [A displaced head outlasts a revocation](bug-661-a-displaced-head-outlasts-a-revocation.md) | Fixed |
| 670 | [A repeated `publish` vouched for old copies by their snapshot's number](bug-670-publish-vouched-by-number.md) | No longer applies |
| 671 | [`/ready` passed for a server without the catalog's checkpoint](bug-671-ready-without-the-checkpoint.md) | Fixed |
| 690 | [A repeated recipe put worthless recovery keys in the place of the valid ones](bug-690-recovery-keys-were-overwritten.md) | Fixed |
| 691 | [An import throttled itself, and its last settling could fail or be left out](bug-691-an-import-throttled-itself.md) | Fixed |
| 700 | [Without a relay, overload collapses](bug-700-overload-without-a-relay-collapses.md) | Fixed |
| 701 | [`publish` put in force a draft that was made from an older roster](bug-701-a-draft-from-a-backup-undid-a-revocation.md) | Fixed |
| 702 | [The guide's remedy for an interrupted `revoke` could leave the person in](bug-702-a-revocation-that-was-never-recorded.md) | Fixed |
| 703 | [An export from copies of the disks saved nothing, if one copy was two commits newer](bug-703-an-export-from-copies-saved-nothing.md) | Fixed |
| 704 | [Manifests changed, and no stored format's number did](bug-704-manifests-changed-under-one-number.md) | Fixed |
| 706 | [While the servers' disks are full, a revoked key goes on reading](bug-706-full-disks-hold-up-a-revocation.md) | Fixed |
| 707 | [The recipe for retiring a replica stopped a cell that was still in service](bug-707-a-recipe-stopped-a-cell-in-service.md) | Fixed |
| 708 | [An upgrade could not be repeated after a copy that was cut short very early](bug-708-a-copy-without-its-mark.md) | Fixed |
| 709 | [A relay that was away while the library moved to a new cell never heard of it](bug-709-a-relay-missed-a-whole-move.md) | Fixed |
| 710 | [After 16,384 changes, a page that was loaded again showed an older list](bug-710-a-reloaded-page-showed-an-older-list.md) | Fixed |
| 711 | [A citation that crossed a page's end was not indexed](bug-711-a-citation-across-a-pages-end.md) | Fixed |
| 712 | [A footnote's number became a part of its first word](bug-712-a-footnotes-number-was-glued.md) | Fixed |
| 713 | [Words that a PDF both fills and strokes were read twice](bug-713-bold-words-were-read-twice.md) | Fixed |
| 714 | [In an outage, `ls | head` gave an old list with exit 0](bug-714-a-closed-pipe-hid-a-stale-list.md) | Fixed |
| 720 | [A paused or killed reader of PDFs passes for a PDF without text](bug-720-a-paused-pdf-reader.md) | Fixed |
| 721 | [A case is not found by its own citation, or is confirmed by another](bug-721-a-case-and-its-own-citation.md) | Fixed |
| 730 | [A reader waited for a log that only a silent replica had](bug-730-a-reader-waited-for-a-log-that-was-out.md) | Fixed |
| 731 | [After an interrupted publish, direct reads were refused while the roster spread](bug-731-a-roster-spread-too-slowly.md) | Fixed |
| 740 | [A running room passed over the device's head if its roster had come in a profile](bug-740-a-profiles-roster-was-not-stored.md) | Fixed |
| 741 | [A tab that was suspended during an upload stored a PDF under the old title, or without its text](bug-741-a-suspended-tab-stored-a-pdf-without-its-title.md) | Fixed |
| 742 | [After a revocation, an open tab went back behind what another had read](bug-742-an-open-tab-missed-a-revocation.md) | Fixed |
| 743 | [Paging skipped near misses once a full match was added](bug-743-paging-lost-its-near-misses.md) | Fixed |
| 744 | [A frozen tab that holds the store stops the other tabs](bug-744-a-frozen-tab-holds-the-store.md) | Fixed |
| 760 | [In an outage, `doctor` exited with 0 if nobody read its output](bug-760-doctor-hid-an-outage-from-a-closed-pipe.md) | Fixed |
| 761 | [At `settling_ms = 0`, a listing showed a write that a later read did not have](bug-761-a-listing-ran-ahead-of-a-read.md) | Fixed |
| 762 | [The TypeScript reader was refused when two relays restarted in turn](bug-762-relays-restarted-in-turn.md) | Fixed |
| 780 | [A dissent headed "Opinion by" was quoted with no remark](bug-780-a-dissent-headed-opinion-by.md) | Fixed |
| 781 | [Half of a citation confirmed a case](bug-781-half-a-citation-confirmed-a-case.md) | Fixed |
| 790 | [`publish` added a cell whose roster too few servers could store](bug-790-room-for-the-wrong-roster.md) | No longer applies |
| 800 | [A direct read failed verification because it had just learned the new roster](bug-800-a-roster-that-had-just-come.md) | Fixed |
| 801 | [A distant device never learned of a new librarian](bug-801-a-distant-device-never-got-the-roster.md) | Fixed |
| 802 | [A large roster never arrives over a slow line](bug-802-a-large-roster-on-a-slow-line.md) | Fixed |
| 803 | [An idle librarian that was cut off from the servers said that it was ready](bug-803-an-idle-librarian-that-was-cut-off.md) | Fixed |
| 804 | [A commit gave up on servers that had healed](bug-804-a-commit-gave-up-on-servers-that-had-healed.md) | Fixed |
| 805 | [A roll call counted servers across cells](bug-805-a-roll-call-counted-across-cells.md) | Fixed |
| 860 | [A read that had pinned once was not refused within 5 s](bug-860-a-read-that-had-pinned-stalled-in-an-outage.md) | Fixed |
| 1000 | [A test of hints failed two times in five](bug-1000-tidying-ended-a-tests-hints.md) | Fixed |
| 1001 | [A forked job got another job's receipt](bug-1001-a-forked-job-got-another-jobs-receipt.md) | Fixed |
| 1002 | [A file that was being saved was stored cut short, or as a mixture](bug-1002-a-half-saved-file.md) | Fixed |
| 1003 | [The page overwrote a colleague's replacement or field](bug-1003-the-page-overwrote-a-colleagues-work.md) | Fixed |
| 1004 | [The page deleted another collection's document, or replaced one unasked](bug-1004-the-page-changed-another-collections-document.md) | Fixed |
| 1005 | [`give-up` deleted documents that were intact on all 40 disks](bug-1005-give-up-deleted-what-every-disk-held.md) | Fixed |
| 1006 | [With workers, a passing disk error stopped all reads until a restart](bug-1006-workers-never-read-the-disk-again.md) | Fixed |
| 1007 | [`give-up` erased documents that 30 disks held unchanged](bug-1007-give-up-erased-what-old-copies-held.md) | Fixed |
| 1008 | [Migrating again after going back deleted the old library](bug-1008-migrating-again-deleted-the-old-library.md) | Fixed |
| 1009 | [`put` and `restore` acknowledged what was on only 23 servers](bug-1009-a-receipt-for-what-was-on-23-servers.md) | Fixed |
| 1010 | [`sync --delete` deleted a colleague's new upload, or a file that was being saved](bug-1010-sync-deleted-what-it-had-not-seen.md) | Fixed |
| 1011 | [`If-Match` overwrote a version that its sender never saw](bug-1011-if-match-passed-for-an-unseen-version.md) | Fixed |
| 1012 | [`sync` kept another file's bytes under a name, and called them unchanged](bug-1012-a-stamp-that-two-files-shared.md) | Fixed |
| 1013 | [`replace-root` lost an acknowledged upload](bug-1013-a-new-root-forgot-a-secret.md) | Fixed |
| 1014 | [`replace-root --stolen` forgot a declared loss](bug-1014-a-new-root-forgot-a-loss.md) | Fixed |
| 1016 | [`salvage` lost an acknowledged write, and said "verified"](bug-1016-salvage-took-a-forgotten-head.md) | Fixed |
| 1017 | [A restore or a migration shortened `restore_days`, and erased kept versions](bug-1017-a-restore-or-migration-erased-versions.md) | Fixed |
| 1018 | [`give-up` promised the older version of a long document, and destroyed it](bug-1018-give-up-destroyed-an-older-long-version.md) | Fixed |
| 1019 | [A surviving version was called lost if its replacement was long](bug-1019-a-surviving-version-was-called-lost.md) | Fixed |
| 1020 | [A new device got a replaced version, although a librarian knew better](bug-1020-a-restarted-librarian-vouched-for-old-copies.md) | Fixed |
| 1021 | [A repeated `sync --delete` exited with 0 while the document could still be read](bug-1021-a-repeated-sync-settled-nothing.md) | Fixed |
| 1022 | [One bad `settle` made a sound one return at once](bug-1022-a-bad-settle-ended-a-sound-one.md) | Fixed |
| 1023 | [A client lost its state folder when the program changed its directory](bug-1023-a-client-lost-its-state-folder-at-chdir.md) | Fixed |
| 1024 | [Syncing an unchanged file undid a clerk's correction](bug-1024-guesses-undid-a-correction.md) | Fixed |
| 1025 | [A repeated `import` exited with 0, and left somebody else's bytes](bug-1025-a-repeated-import-skipped-a-replacement.md) | Fixed |
| 1026 | [`import` stored other texts than it was given](bug-1026-import-stored-other-texts.md) | Fixed |
| 1027 | [One bad CSV row took all the unquoted rows after it](bug-1027-a-bad-row-took-the-rest.md) | Fixed |
| 1028 | [The page ticked a correction that it had not saved, and replaced more or less than it said](bug-1028-the-page-ticked-what-it-had-not-saved.md) | Fixed |
| 1029 | [A forged brief in a backup passed the hash that was kept elsewhere](bug-1029-a-forged-backup-passed-its-hash.md) | Fixed |
| 1030 | [A pilot with 5 empty disks of 10 was stuck](bug-1030-a-pilot-never-rebuilt-five-disks.md) | Fixed |
| 1032 | [A head file that had grown was never mended](bug-1032-a-grown-head-was-never-mended.md) | Fixed |
| 1051 | [After `locate`, a missing name sent one more set of queries](bug-1051-a-missing-name-had-no-hint.md) | Fixed |
| 1052 | [After a reload, the page sent a collection's files to everybody](bug-1052-a-reload-sent-files-to-everybody.md) | Fixed |
| 1053 | [Node ignored the collection of a write](bug-1053-node-ignored-the-collection-of-a-write.md) | Fixed |
| 1054 | [The next `sync`, `import` or `put` of a folder undid a sealing order](bug-1054-a-sync-undid-a-purge.md) | Fixed |
| 1055 | [`put` of an export published deleted documents, the log, or collections](bug-1055-uploading-an-export-published-it.md) | Fixed |
| 1056 | [`--exclude` missed accented letters, and published or deleted those files](bug-1056-exclude-missed-accented-letters.md) | Fixed |
| 1058 | [A correction copied a private document's details to a public one](bug-1058-a-correction-copied-private-details.md) | Fixed |
| 1059 | [Two rosters of one version undid a revocation](bug-1059-twin-rosters.md) | Fixed |
| 1060 | [A librarian that woke sealed for a removed member](bug-1060-a-woken-librarian.md) | Fixed |
| 1061 | [A removal or a revocation from a restored folder was dropped](bug-1061-a-removal-from-a-backup.md) | Fixed |
| 1062 | [A library that was restored from an export let revoked people in](bug-1062-a-restore-let-revoked-people-in.md) | Fixed |
| 1063 | [`replace-root` undid a revocation or a removal](bug-1063-a-new-root-let-leavers-back-in.md) | Fixed |
| 1065 | [After a restore the same keys came again](bug-1065-the-same-keys-twice.md) | Fixed |
| 1067 | [A key that the provider had withdrawn read on, and a removed subject came back with the earlier issuer](bug-1067-a-withdrawn-key-read-on.md) | Fixed |
| 1068 | [A caller's next step showed a document's size, or how common a word is](bug-1068-the-next-step-showed-what-was-read.md) | Fixed |
| 1069 | [Ctrl-C in `get -o` left a hidden part of the document, which `sync` then published](bug-1069-an-interrupted-get-left-a-part.md) | Fixed |
| 1070 | [A purge succeeded, and the document was whole in the copies that the guides had operators make](bug-1070-a-purge-left-the-document-in-copies.md) | Fixed |
| 1071 | [A purge left words and titles on devices, and pieces on a server and a worker](bug-1071-a-purge-left-words-titles-and-pieces.md) | Fixed |
| 1073 | [`get -o` let more people read a file than could before](bug-1073-get-widened-who-may-read.md) | Fixed |
| 1074 | [A file's name reached the terminal with its escape codes](bug-1074-file-names-steered-the-terminal.md) | Fixed |
| 1101 | [A form's choices were dropped, and the sentence read on](bug-1101-choices-are-dropped.md) | Fixed |
| 1102 | [Deleted, hidden and struck-out words were live, and live ones struck out](bug-1102-hidden-words-are-live.md) | Fixed |
| 1103 | [Paragraphs and notes had wrong numbers](bug-1103-wrong-paragraph-numbers.md) | Fixed |
| 1105 | [A quotation's citation had a wrong name or opinion, or lacked its date or note](bug-1105-a-quotations-citation-was-wrong.md) | Fixed |
| 1106 | [A phrase was found, unmarked, in documents that lack it](bug-1106-a-phrase-was-found-where-it-is-not.md) | Fixed |
| 1110 | [A filter by court or year found nothing among stored rulings](bug-1110-a-filter-missed-courts.md) | Fixed |
| 1111 | [A reused name showed the deleted case's title and citation](bug-1111-a-reused-name-showed-the-deleted-case.md) | Fixed |
| 1112 | [A redacted document was found by its old words, unmarked](bug-1112-found-by-its-old-words.md) | Fixed |
| 1113 | [A search by name ended early, and looked complete](bug-1113-a-search-ended-early.md) | Fixed |
| 1114 | [Paging skipped documents in a large library](bug-1114-paging-skipped-documents.md) | Fixed |
| 1115 | [A large library missed citations of no known form, and words such as Wal-Mart](bug-1115-words-without-labels.md) | Fixed |
| 1116 | ["Nothing matches" for a new document](bug-1116-nothing-matches-a-new-document.md) | Fixed |
| 1119 | [Words were joined, split or misspelled](bug-1119-words-are-joined-or-split.md) | Fixed |
| 1120 | [The indexer undid the reading of scans, and took Tesseract's failure for an empty page](bug-1120-scans-were-left-unread-in-silence.md) | Fixed |
| 1121 | [A hint changed the outcome of `orText`](bug-1121-a-hint-missed-a-new-text.md) | Fixed |
| 1122 | [A sound PDF was called damaged](bug-1122-sound-pdf-called-damaged.md) | Fixed |
| 1151 | [Silent name servers stopped writes, and a dead one passed for an outage](bug-1151-silent-name-servers-stopped-writes.md) | Fixed |
| 1154 | [A Node reader that was paused stalled for up to six times as long](bug-1154-a-paused-node-reader-stalled.md) | Fixed |
| 1156 | [One damaged hint stalled the Node reader](bug-1156-a-damaged-hint-stalled-the-reader.md) | Fixed |
| 1157 | [One liar stopped direct reads of over 16 slots](bug-1157-one-liar-stopped-direct-long-reads.md) | Fixed |
| 1158 | [`status` and `doctor` allowed 6 more failures while long reads or writes were refused](bug-1158-status-hid-outages.md) | Fixed |
| 1159 | [One text of 64 MB exhausted the indexer's memory, at every start](bug-1159-one-long-text-exhausted-the-indexers-memory.md) | Fixed |
| 1160 | [With three librarians, deleting many documents failed](bug-1160-idle-librarians-outran-the-writes.md) | Fixed |
| 1162 | [Writes stayed stopped after etcd was restored, and a current etcd filled up](bug-1162-writes-stopped-on-a-new-etcd.md) | Fixed |
| 1164 | [A sound log was called rewritten](bug-1164-a-missing-key-was-called-forgery.md) | Fixed |
| 1165 | [Commands aborted half way when standard error was full or closed](bug-1165-a-full-log-aborted-the-command.md) | Fixed |
| 1166 | [A restart of servers in turn spoiled a long upload](bug-1166-restarts-spoiled-a-long-upload.md) | Fixed |
| 1167 | [One full disk drew 240 MB a second from the other servers](bug-1167-a-full-disk-drew-traffic-for-ever.md) | Fixed |
| 1168 | [Servers and librarians kept replaced long documents in memory](bug-1168-replaced-long-documents-stayed-in-memory.md) | Fixed |
| 1169 | [One JSON record of 100 MB took over 2 GiB, and ended an import](bug-1169-one-json-record-took-gigabytes.md) | Fixed |
| 1170 | [Somebody in many groups read only until her first token ended, and a token with fractions of a second was called damaged](bug-1170-sound-tokens-were-refused.md) | Fixed |
| 1171 | [An emptied cache stalled the indexer for hours, and a removed one for good](bug-1171-a-lost-cache-stalled-the-indexer.md) | Fixed |
| 1172 | [On a slow line, searches failed while others uploaded](bug-1172-no-search-on-a-slow-line-while-others-upload.md) | Fixed |
| 1173 | [A promoted admin kept a reader's keys](bug-1173-a-promoted-admin-kept-a-readers-keys.md) | Fixed |
| 1174 | [An admin's keys outgrew a reply](bug-1174-an-admins-keys-outgrew-a-reply.md) | Fixed |
| 1175 | [A credential that was issued under a draft had no spare](bug-1175-no-spare-under-a-draft.md) | Fixed |
| 1177 | [A long upload waited 14 s in an outage](bug-1177-a-long-upload-waited-out-an-outage.md) | Fixed |
| 1178 | [Two sound backups were refused](bug-1178-two-sound-backups-were-refused.md) | Fixed |
| 1179 | [A server that came late was turned away for good](bug-1179-a-late-server-was-turned-away.md) | Fixed |
| 1181 | [Three of the guides' own steps misled or failed](bug-1181-the-guides-own-steps-misled.md) | Fixed |
| 1182 | [`log NAME` left out the collections](bug-1182-the-log-of-a-name-skipped-collections.md) | Fixed |
| 1184 | [An excluded link to an unreadable folder failed every sync](bug-1184-an-excluded-link-failed-every-sync.md) | Fixed |
| 1302 | [An open client's search by name missed documents, and could abort](bug-1302-a-search-missed-the-end-of-many-changes.md) | Fixed |
| 1303 | [Node did not know what the command on the same device had seen](bug-1303-node-kept-its-marks-apart.md) | Fixed |
| 1304 | [In a large library, a failed look-up led a correction to erase the details](bug-1304-a-failed-look-up-erased-details.md) | Fixed |
| 1305 | [In a large library, the page called the same file a different one, of 0 bytes](bug-1305-the-same-file-was-called-another.md) | Fixed |
| 1306 | [A credential that was issued during a migration outlived `revoke`](bug-1306-a-credential-issued-during-a-migration.md) | Fixed |
| 1307 | [An export into a folder that existed was readable by every user of the machine](bug-1307-an-export-was-readable-by-all.md) | Fixed |
| 1309 | [A server that missed a purge kept the pieces for an export](bug-1309-a-late-server-held-purged-pieces.md) | Fixed |
| 1311 | [`sync` uploaded an excluded folder through a link to its parent](bug-1311-a-link-to-its-parent-uploaded-an-excluded-folder.md) | Fixed |
| 1312 | [`import` refused a JSON record for a field that it did not need](bug-1312-import-refused-json-for-an-unneeded-field.md) | Fixed |
| 1313 | [The Node package passed over `isOneOfMany` beside `keepDetails`, and so undid a purge](bug-1313-node-keep-details-undid-a-purge.md) | Fixed |
| 1314 | [One upload got old copies served, although a relay or a librarian ran on](bug-1314-one-upload-releases-old-copies.md) | Fixed |
| 1315 | [A pilot with four empty disks and one server down did not rebuild](bug-1315-a-pilot-with-empty-and-silent-servers-is-stuck.md) | Fixed |
| 1320 | [`--readmit` let in somebody who was revoked before the backup](bug-1320-readmit-let-in-an-earlier-leaver.md) | Fixed |
| 1321 | [After a restore and a declared loss, a device kept given-up keys](bug-1321-a-device-kept-given-up-keys.md) | Fixed |
| 1322 | [One `get` stopped a library that was restored with its tenant's folder](bug-1322-one-reader-stopped-a-restored-library.md) | Fixed |
| 1330 | [`sync` into a closed pipe exited with 0 though files had failed](bug-1330-a-closed-pipe-hid-a-failed-sync.md) | Fixed |
| 1331 | [A given citation lost its opening bracket](bug-1331-a-citation-lost-its-bracket.md) | Fixed |
| 1334 | [`import` took a sound row for the heading of a joined table](bug-1334-import-took-a-row-for-a-heading.md) | Fixed |
| 1335 | [`sync --delete` deleted a document whose file had moved to a purged name](bug-1335-sync-deleted-what-a-purge-kept-from-moving.md) | Fixed |
| 1336 | [A misspelled purge keeps that name out of every folder and table](bug-1336-a-purge-of-nothing-bars-a-name.md) | Fixed |
| 1337 | [A backup came back without a redacted copy, with exit code 0](bug-1337-a-backup-came-back-without-a-redacted-copy.md) | Fixed |
| 1338 | [`put --keep-details` of the same file brought back guesses that were corrected away](bug-1338-keep-details-brought-guesses-back.md) | Fixed |
| 1339 | [Once a standard slip is purged, `sync` replaces no other document with it](bug-1339-a-purged-slip-cannot-replace-another-document.md) | Fixed |
| 1350 | [An ordinary folder was taken for an export, and `sync --delete` deleted its documents](bug-1350-a-folder-was-taken-for-an-export.md) | Fixed |
| 1351 | [`put --details` took a forged collection whose folder was a link](bug-1351-a-forged-collection-passed-behind-a-link.md) | Fixed |
| 1360 | [`salvage` saved nothing if it was also given older copies](bug-1360-salvage-preferred-an-older-copy.md) | Fixed |
| 1361 | [A founding that was cut short could not be repeated](bug-1361-a-founding-that-was-cut-short.md) | Fixed |
| 1362 | [Writes are refused while the same device sends a long document](bug-1362-writes-are-refused-behind-a-long-upload.md) | Fixed |
| 1364 | [Once the relays were newer than a profile, each command showed its reader to five servers](bug-1364-a-new-relay-shows-readers-to-servers.md) | Fixed |
| 1365 | [The browser kept catalogs that nothing renewed](bug-1365-the-browser-kept-catalogs-that-nothing-renewed.md) | Fixed |
| 1366 | [A hint overrode the collection that `get` was given](bug-1366-a-hint-overrode-the-collection.md) | Fixed |
| 1367 | [A purge makes an open reader's long reads of other documents fail](bug-1367-a-purge-refuses-other-long-reads.md) | Fixed |
| 1368 | [A long upload was refused if different servers missed different chunks](bug-1368-moving-cuts-spoil-a-long-upload.md) | Fixed |
| 1369 | [A misspelled purge exited with 0](bug-1369-a-misspelled-purge-passed.md) | Fixed |
| 1370 | [A server that ran after an interrupted `migrate node` had its new files moved in among the old](bug-1370-new-files-were-moved-among-the-old.md) | Fixed |
| 1371 | [An interrupted `up --from` resumed as an empty library](bug-1371-an-interrupted-restore-resumed-empty.md) | Fixed |
| 1372 | [A read of a burst was refused on a relay's outdated word](bug-1372-an-old-refusal-counted-as-a-witness.md) | Fixed |
| 1373 | [A library did not start if most servers had their pieces and no head](bug-1373-most-servers-lose-their-heads.md) | Fixed |
| 1374 | [Splitting a bucket could overfill one of its parts](bug-1374-a-split-overfilled-a-small-bucket.md) | Fixed |
| 1381 | [A stamp's frame took letters out of a PDF's words](bug-1381-a-line-took-letters-from-words.md) | Fixed |
| 1382 | [In a large library, `found` on a later page counted earlier near misses](bug-1382-later-pages-count-near-misses.md) | Fixed |
| 1390 | [A reader found silent servers one at a time](bug-1390-silent-servers-were-found-one-at-a-time.md) | Fixed |
| 1400 | [Whoever followed the guides got one librarian, whose stolen key can destroy anything](bug-1400-the-guides-gave-one-librarian.md) | Fixed |
| 1401 | [`import` took a joined table's heading for a row, and stored another column as every later text](bug-1401-import-took-a-heading-for-a-row.md) | Fixed |
| 1402 | [A link in a backup added forged documents past the hash that is kept elsewhere](bug-1402-a-link-added-documents-to-a-backup.md) | Fixed |
| 1403 | [One bad record still took all after it, and the count hid that](bug-1403-one-bad-record-took-all-after-it.md) | Fixed |
| 1404 | [`import` guessed a code page for each cell, and stored short ones garbled](bug-1404-import-guessed-an-encoding-for-each-cell.md) | Fixed |
| 1405 | [`sync` published an excluded folder through a second link, if that folder was itself a link](bug-1405-a-link-led-through-an-excluded-link.md) | Fixed |
| 1406 | [Node's search by name gave another case as a plain match](bug-1406-node-search-dropped-its-warnings.md) | Fixed |
| 1407 | [`put --details` stored shifted or swapped details](bug-1407-a-list-of-details-shifted-its-cells.md) | Fixed |
| 1408 | [The guide's upgrade stranded a library between two wire versions](bug-1408-the-guides-upgrade-stranded-a-library.md) | Fixed |
| 1409 | [In a chosen collection, Node said that nothing cites a ruling that is cited](bug-1409-node-found-no-citers-of-a-missing-name.md) | Fixed |
| 1410 | [After a real unmount and mount, servers refused every write until they were restarted](bug-1410-remounted-folders-stopped-writes.md) | Fixed |
| 1411 | [Cited by listed the citers of the case that had since taken the open document's name](bug-1411-cited-by-listed-the-next-cases-citers.md) | Fixed |
| 1412 | [A new member's open reader was told that she is none, just after `collection add`](bug-1412-an-open-reader-misses-a-new-membership.md) | Fixed |
| 1413 | [A piece that could not be rebuilt drew 400 MB a second between idle servers](bug-1413-a-lost-stripe-draws-traffic-for-ever.md) | Fixed |
| 1415 | [`recover-register` could come too soon after `declare-loss`](bug-1415-recover-register-came-too-soon.md) | Fixed |
| 1441 | [A slow write whose librarian died was not sent to another](bug-1441-a-slow-write-was-not-sent-again.md) | Fixed |
| 1442 | [Librarians that restarted in turn spoiled a long upload](bug-1442-librarians-restarting-spoil-an-upload.md) | Fixed |
| 1443 | [Node's writes waited minutes for a paused librarian](bug-1443-node-writes-waited-for-a-paused-librarian.md) | Fixed |
| 1447 | [The checker gave a restore in doubt the time of a refusal](bug-1447-the-checker-hurried-a-restore-in-doubt.md) | Fixed |
| 1451 | [A revocation filled the archive](bug-1451-a-revocation-filled-the-archive.md) | Fixed |
| 1452 | [A removal took every scan out of search](bug-1452-a-removal-took-scans-out-of-search.md) | Fixed |
| 1460 | [`unsearched` told which words a deleted document had](bug-1460-unsearched-tells-a-deleted-documents-words.md) | Fixed |
| 1461 | [Once a long PDF's text was purged, `sync` never stored the redacted PDF](bug-1461-a-purged-text-kept-the-redacted-pdf-out.md) | Fixed |
| 1462 | [A purge that was made while the library had gone back was undone by the next `sync`](bug-1462-a-purge-while-gone-back-left-no-mark.md) | Fixed |
| 1463 | [After the upgrade, a long log kept every folder out, and each try stopped all writes](bug-1463-a-long-log-stopped-every-write.md) | Fixed |
| 1464 | [Adding the same files again in the page brought a purged text back](bug-1464-the-page-brought-a-purged-text-back.md) | Fixed |
| 1480 | [A PDF whose font maps English to another alphabet counted as searched](bug-1480-english-in-another-alphabet.md) | Fixed |
| 1481 | [A dropped folder went to the collection that was chosen next](bug-1481-a-dropped-folder-went-to-the-next-collection.md) | Fixed |
| 1482 | [The same file brought back a guess whose removal was the only correction](bug-1482-the-same-file-undid-the-only-correction.md) | Fixed |
| 1483 | [Quote dropped powers, cents and counts as marks](bug-1483-quote-dropped-figures-as-marks.md) | Fixed |
| 1484 | [A line that began with brackets made the rest of its page a footnote](bug-1484-brackets-made-the-body-a-note.md) | Fixed |
| 1485 | [A complaint's guessed title was half in capitals](bug-1485-a-title-was-half-in-capitals.md) | Fixed |
| 1486 | [Raised ranges, fractions and sentences were read half raised](bug-1486-raised-text-was-half-raised.md) | Fixed |
| 1487 | [A search's word was not marked before a raised digit](bug-1487-a-word-before-a-raised-digit-was-not-marked.md) | Fixed |
| 1500 | [One dead name server cut the librarians off from etcd](bug-1500-one-dead-name-server-cut-etcd-off.md) | Fixed |
| 1501 | [One dead name server stopped a revocation](bug-1501-one-dead-name-server-stopped-a-revocation.md) | Fixed |
| 1502 | [Asking whether a PDF was stored deleted its text](bug-1502-the-same-pdf-again-lost-its-text.md) | Fixed |
| 1503 | [`--exclude` missed a name in brackets](bug-1503-exclude-missed-a-name-in-brackets.md) | Fixed |
| 1504 | [`sync --delete` deleted a matter whose name begins alike](bug-1504-sync-deleted-a-matter-that-begins-alike.md) | Fixed |
| 1505 | [In Firefox the page stored a half-copied file](bug-1505-firefox-stored-a-half-copied-file.md) | Fixed |
| 1506 | [Adding a PDF's saved text cut it loose, and a purge missed it](bug-1506-adding-a-saved-text-cut-it-loose.md) | Fixed |
| 1507 | [Node's `describe` ignores `guessed` among the details](bug-1507-describe-ignores-guessed.md) | No bug |
| 1520 | [A declared loss reopened a collection to a leaver](bug-1520-a-loss-reopened-a-collection.md) | Fixed |
| 1521 | [A killed `migrate library` refused its own folder](bug-1521-a-killed-migration-refused-its-own-folder.md) | Fixed |
| 1522 | [After `migrate node` as root, a node could not go back](bug-1522-migrating-as-root-kept-a-node-from-going-back.md) | Fixed |
| 1523 | [A tenant's command waited for `up`, only to fail](bug-1523-a-tenants-command-waited-for-up.md) | Fixed |
| 1525 | [A repeated `restore --writer` left long documents under a leaver's key](bug-1525-a-repeated-restore-left-old-keys.md) | Fixed |
| 1526 | [A killed removal left documents' words in the temporary folder](bug-1526-a-killed-removal-left-words-behind.md) | Fixed |
| 1527 | [`give-up` put documents back under a leaver's keys](bug-1527-giving-up-reopened-a-collection.md) | Fixed |
| 1528 | [`give-up` deleted a long document that had only been sealed afresh](bug-1528-giving-up-deleted-a-resealed-document.md) | Fixed |
| 1529 | [Undoing an admin's work stopped at her reseal](bug-1529-undoing-an-admin-stopped-at-her-reseal.md) | Fixed |
| 1540 | [For up to a minute after a library turned large, its indexer did nothing](bug-1540-no-search-by-name-once-a-library-turned-large.md) | Fixed |
| 1541 | [`index --rebuild` failed beside a following indexer](bug-1541-a-rebuilding-lost-to-the-follower.md) | Fixed |
| 1580 | [A table of tabs lost its quotation marks](bug-1580-a-table-of-tabs-lost-its-quotes.md) | Fixed |
| 1581 | [A text that read "None" gave way to another column](bug-1581-a-text-that-read-none-gave-way.md) | Fixed |
| 1582 | [`import` took `_id` for `id`](bug-1582-import-preferred-a-databases-own-id.md) | Fixed |
| 1583 | [A date's day and month changed places](bug-1583-day-and-month-changed-places.md) | Fixed |
| 1584 | [The first of several joined lists of details was skipped](bug-1584-the-first-of-joined-lists-was-skipped.md) | Fixed |
| 1600 | [`orText` with several slots failed its verification](bug-1600-or-text-with-several-slots.md) | Fixed |
| 1700 | [A damaged `keys-` file was deleted, and not fetched again](bug-1700-a-damaged-kept-roster-was-deleted.md) | Fixed |
| 1701 | [A damaged `roster` file went unnoticed until the next start](bug-1701-a-damaged-roster-was-not-noticed.md) | Fixed |
| 1702 | [Long puts that were turned down barred their writer's next for ten minutes](bug-1702-refused-long-puts-bar-the-next.md) | Fixed |
| 1720 | [A Word file's white words on a dark paragraph or cell were dropped](bug-1720-white-words-on-dark-shading.md) | Fixed |
| 1721 | [A mark that was moved up lengthened its sum](bug-1721-a-mark-that-was-moved-up.md) | Fixed |
| 1722 | [Words that a style sheet sets apart were joined](bug-1722-boxes-ran-together.md) | Fixed |
| 1723 | [Some web pages were indexed as their source](bug-1723-pages-were-read-as-their-source.md) | Fixed |
| 1724 | [Mail lost recipients, a body or a message](bug-1724-mail-lost-recipients-and-messages.md) | Fixed |
| 1725 | [Under a filter, "Nothing matches" dropped a search's warnings](bug-1725-a-filter-hid-a-searchs-warnings.md) | Fixed |
| 1726 | [A correction adopted a colleague's replacement, and Replace then overwrote it](bug-1726-a-correction-adopted-a-replacement.md) | Fixed |
| 1727 | [In Node, `describe` without details erased them](bug-1727-describe-without-details-erased-them.md) | Fixed |
| 1728 | [The browser kept the chosen collection on disk](bug-1728-the-browser-kept-the-chosen-collection.md) | Fixed |
| 1729 | [In a redline, a word that touched a short struck one was not found](bug-1729-a-word-beside-a-struck-one.md) | Fixed |
| 1730 | [Cited by missed the usual citation of a slip opinion](bug-1730-cited-by-missed-slip-citations.md) | Fixed |
| 1731 | [Paging by name repeated one page once the library had become large](bug-1731-paging-repeated-when-a-library-turned-large.md) | Fixed |
| 1732 | [A PDF's large struck-out words read as live](bug-1732-large-struck-words-read-as-live.md) | Fixed |
| 1733 | ["Already corrected" adopted a colleague's replacement](bug-1733-already-corrected-adopted-a-replacement.md) | Fixed |
| 1734 | [The API's way to list the whole library ended at 1,000 in a large one](bug-1734-the-api-lists-no-large-library.md) | Fixed |
| 1740 | [`export --from` took over a changed backup, and called it verified](bug-1740-export-from-took-over-a-changed-backup.md) | Fixed |
| 1741 | [`status` allowed 6 more failures while the librarian reached only 34 servers](bug-1741-status-ignored-the-librarians-links.md) | Fixed |
| 1743 | [A purge passed over `shards` that the servers could not see](bug-1743-a-purge-passed-over-shards-that-it-could-not-see.md) | Fixed |
| 1761 | [Disks that took no writes could refuse a slow read](bug-1761-full-disks-refused-a-slow-read.md) | Fixed |
| 1781 | [A search's `indexed` named a snapshot that the indexer had not wholly read](bug-1781-indexed-names-a-snapshot-that-is-not-all-read.md) | Fixed |
| 1820 | [`sync --exclude` with a whole path excluded nothing, in silence](bug-1820-exclude-missed-a-whole-path.md) | Fixed |
| 1822 | [`import` swallowed rows, dropped an apostrophe, and took a count of days for a year](bug-1822-import-changed-cells.md) | Fixed |
| 1823 | [No PDF could be put while `SIGCHLD` was ignored](bug-1823-no-pdf-while-sigchld-is-ignored.md) | Fixed |
| 1824 | [A large library did not find a name with no word in it](bug-1824-a-name-of-signs-was-not-found.md) | Fixed |
| 1825 | [One stray byte garbled every accent of a text in UTF-8](bug-1825-a-stray-byte-garbled-utf8.md) | Fixed |
| 1840 | [A power cut brought back what the servers had called erased](bug-1840-a-power-cut-undid-a-purge.md) | Fixed |
| 1841 | [A write that came again put purged pieces back](bug-1841-a-repeated-write-put-purged-pieces-back.md) | Fixed |
| 1842 | [A damaged `roster` file stopped a node](bug-1842-a-damaged-roster-stopped-a-node.md) | Fixed |
| 1843 | [A librarian took a checkpoint for the snapshot after it](bug-1843-a-librarian-took-a-checkpoint-for-a-later-snapshot.md) | Fixed |
| 1844 | [A full disk drew the whole checkpoint at every scrub](bug-1844-a-full-disk-drew-the-checkpoint-for-ever.md) | Fixed |
| 1860 | [A node of the guides' tests never listened](bug-1860-a-test-took-another-tests-port.md) | Fixed |
| 1870 | [`--exclude` left out what it did not name](bug-1870-exclude-dropped-what-it-did-not-name.md) | Fixed |
| 1871 | [`--exclude` still missed some whole paths](bug-1871-exclude-still-published.md) | Fixed |
| 1872 | [A Word file's blacked-out words were shown](bug-1872-word-showed-blacked-out-words.md) | Fixed |
| 1873 | [A web page's visible words passed for put away](bug-1873-html-lost-visible-words.md) | Fixed |
| 1874 | [Windows text passed for a mixture with UTF-8](bug-1874-windows-text-passed-for-a-mixture.md) | Fixed |
| 1875 | [`import` refused a sound table of tabs](bug-1875-import-refused-a-sound-table-of-tabs.md) | Fixed |
| 1876 | [A heading that was stuck to a text of several lines was missed](bug-1876-a-stuck-heading-after-a-long-text.md) | Fixed |
| 1877 | [Cited by listed a brief that cites a namesake](bug-1877-a-namesake-passed-for-the-cited-case.md) | Fixed |
| 1880 | [With three librarians, `status` allowed failures that stop writes](bug-1880-status-took-the-best-of-three-librarians.md) | Fixed |
| 1881 | [Every purge fails for `shards` that were deleted where the server cannot look](bug-1881-deleted-shards-fail-every-purge.md) | Fixed |
| 1882 | [One slow disk failed every purge](bug-1882-a-slow-disk-failed-every-purge.md) | Fixed |
| 1891 | [A live relay that came fifth cost a roll call of all 40 servers](bug-1891-a-late-live-relay-cost-a-roll-call.md) | Fixed |
| 1900 | [A dead name server and one librarian down refused every put](bug-1900-a-dead-name-server-and-one-librarian-stopped-writes.md) | Fixed |
| 1920 | [A large library's search by name was silent about new documents](bug-1920-a-search-by-name-was-silent-about-new-documents.md) | Fixed |
| 1921 | [In a large library, Node's filter saw only the best 12, and did not say so](bug-1921-node-filtered-only-the-first-twelve.md) | Fixed |
| 1922 | [Once a library turned large, Node's search of the text found nothing, and called that whole](bug-1922-node-found-nothing-once-a-library-turned-large.md) | Fixed |
| 1923 | [Once a library turned large, Node's search gave a document under an earlier case's title](bug-1923-node-gave-an-earlier-cases-title.md) | Fixed |
| 1924 | [A tab that had signed out stored what the next person dropped on it](bug-1924-a-signed-out-tab-took-new-files.md) | Fixed |
| 1925 | [In Node, calls to the library waited for as long as the program went on searching](bug-1925-searching-held-up-every-node-read.md) | Fixed |
| 1927 | [A search dropped all after its 1,000th character in silence](bug-1927-a-long-quotation-was-cut-in-silence.md) | Fixed |
| 1928 | [After `accept-loss`, a running room searched the lost list of names](bug-1928-a-room-searches-a-lost-list.md) | Fixed |
| 1940 | [A power cut could empty a device's keyring](bug-1940-a-power-cut-emptied-a-keyring.md) | Fixed |
| 1941 | [`give-up` called a text `older`, and `restore` refused it](bug-1941-a-given-up-text-could-not-be-restored.md) | Fixed |
| 1942 | [The guide's upgrade left workers behind](bug-1942-the-upgrade-left-workers-behind.md) | Fixed |
| 1961 | [`status` exited with 0 while a full etcd refused every write](bug-1961-status-missed-a-full-etcd.md) | Fixed |
| 1963 | [A pilot's export takes 6 servers, though any 4 hold everything](bug-1963-a-pilots-export-takes-six-servers.md) | Fixed |
| 1970 | [Node's `put` stored a shared buffer's later bytes](bug-1970-node-stored-a-shared-buffers-later-bytes.md) | Fixed |
| 1980 | [Word's emoji were lost in silence](bug-1980-words-emoji-were-lost.md) | Fixed |
| 1982 | [Signs of no width split words for the search](bug-1982-unseen-signs-split-words.md) | Fixed |
| 1984 | [A mail whose HTML is all hidden showed its plain copy](bug-1984-a-hidden-mail-showed-its-plain-copy.md) | Fixed |
| 2000 | [A colleague's write swallowed a click on a result](bug-2000-a-colleagues-write-swallowed-a-click.md) | Fixed |
| 2001 | [A test clicked a row that had been redrawn](bug-2001-a-test-clicked-a-row-that-was-redrawn.md) | Fixed |
| 2002 | [A case left its nodes running](bug-2002-a-case-left-its-nodes-running.md) | Fixed |
| 2003 | [Tests that failed on a crowded machine](bug-2003-tests-that-a-crowded-machine-failed.md) | Fixed |
| 2020 | [Sending a folder again renewed no long PDF's text](bug-2020-a-folder-renewed-no-text.md) | Fixed |
| 2021 | [After a list, the API said that a text was not stored although it was](bug-2021-a-list-left-a-false-caution.md) | Fixed |
| 2022 | [A large library's list took a search's cursor, and ended in silence](bug-2022-a-list-took-a-searchs-cursor.md) | Fixed |
| 2023 | [`--exclude` left out the top's files for a pattern that named a folder below](bug-2023-a-way-through-took-the-top.md) | Fixed |
| 2024 | [`indexed` reaches a PDF whose reading failed and will be tried again](bug-2024-indexed-passes-a-failed-reading.md) | Fixed |
| 2026 | [At a low rate, `import` stored unchanged PDFs again](bug-2026-a-low-rate-stored-unchanged-pdfs.md) | Fixed |
| 2035 | [A `summary` took a list's number](bug-2035-a-summary-took-a-lists-number.md) | Fixed |
| 2036 | [The words of a box that perhaps opens were lost in silence](bug-2036-a-box-that-perhaps-opens-was-lost.md) | Fixed |
| 2037 | [A list's numbers were lost in silence if a variable made its markers](bug-2037-a-marker-by-variable-was-lost.md) | Fixed |
| 2038 | [An icon's name was read as words](bug-2038-an-icons-name-became-words.md) | Fixed |
| 2039 | [`give-up` wiped the last copy of what it gave up](bug-2039-giving-up-wiped-the-last-copy.md) | Fixed |
| 2050 | [Node refused a burst of puts late](bug-2050-node-refused-a-burst-of-puts-late.md) | Fixed |
| 2065 | [A fallback font made all of a sheet's words pass for icons](bug-2065-a-fallback-font-made-words-icons.md) | Fixed |
| 2066 | [A rule that perhaps applies opens a shut box, though it gives no room](bug-2066-a-rule-that-gives-no-room-opens-a-box.md) | Fixed |
| 2100 | [After servers restarted, a deleted long document could be read again](bug-2100-a-restart-reopened-a-deleted-long-document.md) | Fixed |
| 2101 | [A dead name server that is asked in turn passed for an outage](bug-2101-a-dead-name-server-that-is-asked-in-turn.md) | Fixed |
| 2120 | [`locate` told somebody who was no member that a document did not exist](bug-2120-a-hint-from-before-membership-said-missing.md) | Fixed |
| 2121 | [The API listed a large library from an older snapshot than it had read](bug-2121-a-large-list-was-older-than-a-read.md) | Fixed |
| 2141 | [`salvage` could not read the `data.before` that the guide makes](bug-2141-salvage-could-not-read-the-upgrades-copies.md) | Fixed |
| 2142 | [After a declared loss, a purge left the document's words on an admin's device](bug-2142-a-purge-after-a-loss-left-words-on-an-admins-device.md) | Fixed |
| 2143 | [After a declared loss, a following indexer reported a fork at every round](bug-2143-a-following-indexer-never-recovered-from-a-loss.md) | Fixed |
| 2144 | [An admin whose keys lacked a collection was told that the list of names cannot be opened](bug-2144-a-stale-admins-export-blamed-the-list.md) | Fixed |
| 2145 | [`give-up` names only the first 4,096 lost stripes](bug-2145-give-up-names-only-a-part-of-a-large-loss.md) | Fixed |
| 2146 | [An upload of an export took another collection for the chosen one](bug-2146-an-export-mixed-up-collections-of-like-titles.md) | Fixed |
| 2180 | [A name server that came back refused a read](bug-2180-a-name-server-came-back-during-a-read.md) | Fixed |
| 2190 | [Signing out could leave a link on the clipboard](bug-2190-signing-out-could-leave-the-clipboard-full.md) | Fixed |
| 2191 | [Tests of the page that a late reply could fail](bug-2191-browser-tests-that-a-late-reply-failed.md) | Fixed |
| 2210 | [The page acted on an answer after the person's next click](bug-2210-a-late-answer-overruled-the-next-click.md) | Fixed |
| 2220 | [`salvage` of a rolling upgrade's copies passed over what most of them had](bug-2220-salvage-passed-over-what-most-copies-had.md) | Fixed |
| 2221 | [A refused write let a purge clear the copies from before a give-up](bug-2221-a-refused-write-unspared-the-copies.md) | Fixed |
| 2230 | [A sync that was written as the guide says was refused](bug-2230-a-documented-exclude-was-refused.md) | Fixed |
| 2231 | [`put backup/*` published an export's `older/`](bug-2231-a-shells-star-published-older.md) | Fixed |
| 2232 | [An `--exclude` that lapsed deleted the documents that it had spared](bug-2232-a-lapsed-exclude-deleted-what-it-spared.md) | Fixed |
| 2251 | [`sync --delete` leaves a long PDF without its text](bug-2251-sync-leaves-a-long-pdf-without-its-text.md) | Fixed |
| 2254 | [A read failed verification while servers dropped a head](bug-2254-a-dropped-head-passed-for-a-forgery.md) | Fixed |
| 2255 | [A library founded from an export let purged bytes back in](bug-2255-an-export-forgot-purged-bytes.md) | Fixed |
| 2300 | [`status` and `doctor` called relays that miss servers an outage](bug-2300-split-views-were-called-an-outage.md) | Fixed for the commands |
| 2301 | [Tests in Node that a probe or a stall could fail](bug-2301-node-tests-that-a-stall-failed.md) | Fixed |
