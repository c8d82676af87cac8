# Every promise, after the last fix since `28db192e`

A check of `495a7171`, made within the project, on one machine with 32 cores.

## The runs

All 926 tests of `.ci/run` passed, and `scripts/demo` worked. The recorder kept every promise on six fresh seeds, **and broke some in both of its other runs.** Each had four cores to itself. None had a wrong, stale or lost answer.

| Run | Seed | Reads | Writes | Faults | Outcome |
| --- | --- | --- | --- | --- | --- |
| Usual | 640940 | 3,846 | 426 | 135 | Kept |
| Usual | 954243 | 4,538 | 1,041 | 129 | Kept |
| Usual | 780148 | 3,873 | 661 | 137 | Kept |
| Usual | 986558 | 3,058 | 631 | 86 | Kept |
| Usual | 632197 | 3,480 | 695 | 104 | Kept |
| Usual | 80127 | 4,102 | 355 | 62 | Kept |
| `--search --large-from 0` | 163231 | 2,986 | 592 | 130 | **Broken:** nine of Node's reads were slow after a pause, as in bug [1800](../bugs/bug-1800-a-starved-node-reader-spirals.md) |
| `--librarians 3` | 893190 | 3,586 | 793 | 186 | **Broken:** a direct read of 1,024 slots had no reply in 40 s, as in bug [2181](../bugs/bug-2181-a-direct-long-read-pauses-for-a-minute.md) |

Those two were matched to their bugs by how they showed, and were not traced.

Of the 161 scripts that first showed the bugs, 156 passed. Those of bugs 1066 and 1301 failed, which are open. Three set no scene: two that a fix has outdated, and one that depends on timing.
With 6 servers killed, 181 rulings were stored, and all came back exact.

### At `e57ab502`

The recorder kept every promise on only three of six fresh seeds. Each run shared its four cores with the scripts below. None had a wrong, stale or lost answer.

| Run | Seed | Reads | Writes | Faults | Outcome |
| --- | --- | --- | --- | --- | --- |
| Usual | 847348 | 3,864 | 684 | 187 | **Broken:** two reads were refused under silent name servers |
| Usual | 725907 | 3,722 | 491 | 233 | Kept |
| Usual | 23349 | 4,100 | 828 | 133 | **Broken:** a direct read of 1,024 slots took 38 s |
| Usual | 372047 | 3,156 | 612 | 92 | **Broken:** the same, 33 s |
| Usual | 335121 | 3,575 | 1,010 | 136 | Kept |
| Usual | 733046 | 3,501 | 398 | 43 | Kept |
| `--search --large-from 0` | 596434 | 3,114 | 349 | 116 | **Broken:** five of Node's reads were slow after a pause |
| `--librarians 3` | 148172 | 4,317 | 1,102 | 157 | Kept |

They were traced later, to bugs [2180](../bugs/bug-2180-a-name-server-came-back-during-a-read.md), [2181](../bugs/bug-2181-a-direct-long-read-pauses-for-a-minute.md) and [1800](../bugs/bug-1800-a-starved-node-reader-spirals.md).

Of the 161 scripts that first showed the bugs, 151 passed, with two on every four cores. Those of bugs 1066 and 1301 failed, which are open. So did one of [1010](../bugs/bug-1010-sync-deleted-what-it-had-not-seen.md), whose fix had a gap.
Seven set no scene: two that a fix has outdated, two that depend on timing, and three of the page, which `scripts/demo` was building anew at that moment.

## What the fixes cost the main job

**With 6 servers down, a read takes about 8 ms longer, and a `get` of the command about 12.** The servers do no more work, and the traffic is the same. Which fix cost what was not measured, nor what those after `e57ab502` cost.

Release builds ran in turn, three times each, on another quiet machine with 32 virtual cores (AMD EPYC). No run was left out. These are medians and ranges.

| | `28db192e` | `e57ab502` |
| --- | --- | --- |
| Read under load, median, ms | 98.1 (96.9-100.8) | 106.5 (106.2-107.8) |
| Read under load, p99, ms | 179 (179-192) | 184 (181-199) |
| Put under load, median, ms | 1,175 (1,174-1,196) | 1,184 (1,181-1,201) |
| Servers' processor time for each read, ms | 451 (436-456) | 430 (426-455) |
| The trial's own, with its readers, ms | 13.9 (13.8-14.1) | 20.1 (20.0-20.2) |
| Refusals and broken promises, of 1,484 reads and 87 writes | none | none |
| `put` of 181 rulings, s | 1.78 (1.77-1.78) | 1.83 (1.82-1.92) |
| `get` of each in turn, s | 11.2 (11.2-11.3) | 13.3 (13.1-13.4) |
| Those that came back exact | all | all |

The load was `lanternfold-trial run --documents 10000 --sizes full --rate 50 --writes 3 --seconds 30 --seed 7 --fault 0:kill:0-5`.
The rulings, 14 MB of text and PDFs, went to a library of `lanternfold up --no-indexer` whose first 6 servers had been killed.

## The verdicts

The numbers are those of [the list](../../testing/audit/promises/list.md). Those that it lacks come from a review of the guides, made within the project.
A promise is *broken* if any open bug breaks it, however seldom. It is *kept* if the named tests of its subject passed at this commit, and no bug is known. Tests were matched to promises by their names, and may not try every clause.

### Broken: 70

| Promises | Where | Bugs |
| --- | --- | --- |
| P1, P3 | A cloned machine can use its pads twice | [1470](../bugs/bug-1470-a-cloned-machine-used-its-pads-twice.md) |
| P7, P8, P9, P10, P11 | Reads are refused on a slow or distant line, on a starved device, beside a failing name server, and as paused servers wake | [715](../bugs/bug-715-keys-changed-faster-than-a-long-line.md), [1153](../bugs/bug-1153-a-slow-line-passed-for-an-outage.md), [1783](../bugs/bug-1783-six-that-wake-are-not-yet-of-use.md), [1800](../bugs/bug-1800-a-starved-node-reader-spirals.md), [1890](../bugs/bug-1890-a-burst-on-a-slow-line-is-called-an-outage.md), [1892](../bugs/bug-1892-a-dead-connection-on-a-full-line.md), [2182](../bugs/bug-2182-an-open-reader-does-not-wait-for-names.md) |
| P12, P18, P19, P113 | Refusals come late, some long reads take minutes, and a read waits without end for hung storage | [1352](../bugs/bug-1352-a-burst-of-one-name-takes-a-minute.md), [1446](../bugs/bug-1446-a-full-line-puts-off-a-refusal.md), [1760](../bugs/bug-1760-nodes-that-never-answer-hold-a-read.md), [1762](../bugs/bug-1762-a-hung-store-holds-a-read.md), [1764](../bugs/bug-1764-silent-relays-put-off-a-refusal.md), [1765](../bugs/bug-1765-a-partial-outage-is-refused-late.md), [2122](../bugs/bug-2122-a-fork-stalled-a-put.md), [2181](../bugs/bug-2181-a-direct-long-read-pauses-for-a-minute.md), [2253](../bugs/bug-2253-a-long-read-that-begins-again-leaves-its-relay.md) |
| P14, P15, P118 | Only by a stolen key where there are under three librarians, or if everything goes back to one backup | [10](../bugs/bug-10-a-receipt-on-the-librarians-word.md), [1301](../bugs/bug-1301-every-node-goes-back-to-one-backup.md) |
| P22 | A deep overload is called an outage | [1801](../bugs/bug-1801-overload-was-called-an-outage-again.md) |
| P23 | Filler fails a first read | [1763](../bugs/bug-1763-filler-holds-a-long-roster.md) |
| P30 | A distant honest server leaves three liars uncorrected | [464](../bugs/bug-464-a-distant-server-left-liars-uncorrected.md) |
| P32 | False alarms after a second migration, and after a lost root key | [1308](../bugs/bug-1308-a-second-migration-was-called-a-fork.md), [1450](../bugs/bug-1450-a-lost-change-of-root-key.md) |
| P35, P38, P39, P120 | Writes fail on slow or distant lines, and are refused late beside a silent name server | [1161](../bugs/bug-1161-long-documents-on-a-librarians-slow-line.md), [1363](../bugs/bug-1363-a-long-document-never-uploads-on-a-slow-line.md), [1444](../bugs/bug-1444-a-burst-is-refused-beside-a-paused-librarian.md), [1560](../bugs/bug-1560-two-folders-on-a-librarians-slow-line.md), [1601](../bugs/bug-1601-a-slow-librarian-failed-puts.md), [1900](../bugs/bug-1900-a-dead-name-server-and-one-librarian-stopped-writes.md), [1902](../bugs/bug-1902-a-distant-writer-never-left-a-silent-librarian.md) |
| P44 | A checkpoint or a tile that every server has lost | [1031](../bugs/bug-1031-a-checkpoint-on-no-disk.md), [1176](../bugs/bug-1176-every-server-lost-a-tile.md) |
| P55, P145 | This version shares no wire with `28db192e`, so that upgrade [takes an outage](../../docs/upgrading.md), and a draft stops the way back | [1964](../bugs/bug-1964-an-earlier-release-cannot-read-a-draft.md) |
| P60, P134, P135 | What has expired or was purged can stay in copies of disks, and return from them. A `give-up` puts off an expiry | [1310](../bugs/bug-1310-a-purged-version-returns-from-copies.md), [1744](../bugs/bug-1744-an-expired-version-stays-in-copies.md), [1881](../bugs/bug-1881-deleted-shards-fail-every-purge.md), [2250](../bugs/bug-2250-a-declared-loss-revives-a-purged-document.md), [2252](../bugs/bug-2252-a-give-up-puts-off-other-versions-expiry.md) |
| P65, P147, P156 | A restore can undo a revocation | [1062](../bugs/bug-1062-a-restore-let-revoked-people-in.md), [1524](../bugs/bug-1524-restoring-everything-let-a-revoked-person-in.md) |
| P67 | A direct device misses the servers that replaced all of its own | [705](../bugs/bug-705-a-direct-device-missed-a-new-cell.md) |
| P70 | Abandoned servers serve until they hear of it | [1015](../bugs/bug-1015-back-to-replaced-servers.md) |
| P75, P80, P97, P219 | A relay can time a collection's size on a busy device, and see a PDF end the tab | [1472](../bugs/bug-1472-opening-a-list-showed-its-size.md) |
| P83 | A stopped room's port gets its token | [1471](../bugs/bug-1471-a-stopped-rooms-port-gets-its-token.md) |
| P84, P188, P195 | A phrase across a bare number, and a companion case | [400](../bugs/bug-400-a-quoted-phrase-was-missed.md), [1123](../bugs/bug-1123-the-pages-smaller-untruths.md) |
| P89, P157 | `status` is wrong beside a silent name server or a dead IPv6 route, and misses idle full disks | [1901](../bugs/bug-1901-a-dead-name-server-makes-status-report-an-outage.md), [1962](../bugs/bug-1962-status-misses-full-disks.md), [2103](../bugs/bug-2103-a-dead-ipv6-route-makes-status-cry-outage.md) |
| P95, P96, P153 | Kept keys open documents after an expiry, or an unfinished removal | [1064](../bugs/bug-1064-earlier-documents-for-a-removed-member.md), [1066](../bugs/bug-1066-expired-keys-opened-later-documents.md), [1530](../bugs/bug-1530-a-second-leaver-found-no-room.md) |
| P102, P199 | A total counts a deleted document | [1072](../bugs/bug-1072-a-deleted-document-was-served-and-probed.md) |
| P112, P115 | Deletions can starve a slow long read | [1414](../bugs/bug-1414-deleting-others-fails-a-long-read.md) |
| P123 | A sync leaves a long PDF without its text | [2251](../bugs/bug-2251-sync-leaves-a-long-pdf-without-its-text.md) |
| P128, P129 | A short document that was only put again is taken out, a large loss is named only in part, and a purge clears a few old copies | [1745](../bugs/bug-1745-give-up-dropped-a-retitled-document.md), [2070](../bugs/bug-2070-a-purge-erases-a-given-up-documents-last-copy.md), [2145](../bugs/bug-2145-give-up-names-only-a-part-of-a-large-loss.md) |
| P136 | Versions of long documents outgrow their room | [2102](../bugs/bug-2102-kept-long-versions-outgrow-their-room.md) |
| P150 | A distant librarian keeps a new member out | [1163](../bugs/bug-1163-a-distant-librarian-kept-a-new-member-out.md) |
| P164, P165 | A row that has the bytes of a heading | [1587](../bugs/bug-1587-a-missed-heading-made-titles-texts.md) |
| P105, P172 | A half-saved or absent file, and a long one that is stored again | [1002](../bugs/bug-1002-a-half-saved-file.md), [1010](../bugs/bug-1010-sync-deleted-what-it-had-not-seen.md), [1183](../bugs/bug-1183-unchanged-files-were-stored-again.md), [2025](../bugs/bug-2025-a-pdf-with-too-long-a-text-is-stored-again.md) |
| P169 | An unchanged file that a colleague puts | [1821](../bugs/bug-1821-sync-deleted-what-was-put-again.md) |
| P170 | Two patterns that have two meanings | [1878](../bugs/bug-1878-exclude-matched-a-folder-above.md), [1926](../bugs/bug-1926-a-new-entry-switched-exclude-off.md) |
| P176 | A bare number from before a declared loss | [1011](../bugs/bug-1011-if-match-passed-for-an-unseen-version.md) |
| P196 | Citers are missed, or are another case's | [1107](../bugs/bug-1107-nothing-cited-a-cited-ruling.md), [1108](../bugs/bug-1108-citers-were-missed-in-silence.md), [1109](../bugs/bug-1109-citers-of-another-case.md) |
| P201, P202, P203, P204, P205, P214 | Some words and numbers are garbled, hidden or shown wrongly | [1057](../bugs/bug-1057-blacked-out-words-are-found.md), [1104](../bugs/bug-1104-quote-changed-figures-and-words.md), [1118](../bugs/bug-1118-names-are-garbled.md), [1380](../bugs/bug-1380-shown-words-were-taken-for-hidden.md), [1585](../bugs/bug-1585-a-signature-hid-a-name.md), [1586](../bugs/bug-1586-numbers-beside-hebrew-and-arabic.md), [1981](../bugs/bug-1981-lists-lost-their-numbers.md), [1983](../bugs/bug-1983-an-underlined-subscript-was-struck-out.md) |
| P228 | Memory creeps | [451](../bugs/bug-451-memory-creeps.md) |

### Kept: 146

| Promises | About | Shown by |
| --- | --- | --- |
| P5, P6, P13, P16, P20, P24, P25, P27, P36, P37, P40, P41, P45, P50, P51, P52, P58, P61, P86, P87, P88, P93, P94, P104, P177 | Exact and fresh reads, receipts, restarts, exports, the log and errors | The recorder |
| P2, P4, P26, P76, P77, P78, P100, P117, P180 | What leaves a reader | The wiretap's tests, `trial::privacy` and `trial::discretion`, and `room` |
| P29, P31, P42, P43, P48, P62, P63, P92, P101, P108, P109, P114, P119, P124, P125, P131, P152, P154, P155 | Liars, forks, settling, stolen keys, cold starts and sealing | The simulation |
| P33, P46, P47, P49 | Clocks and damaged disks | `trial::recovery` |
| P106, P107 | Workers | `trial::processes workers::` and `commands workers::` |
| P34, P53, P121, P122, P161, P162, P163, P166, P167, P168, P171, P173, P174, P175, P178, P179, P183, P200, P206, P207, P221, P222 | Names, details, lists, imports, syncs and the API | `commands`: `adding`, `api`, `bad_input`, `collections`, `documents`, `exit_codes`, `importing`, `long`, `records`, `search` and `syncing` |
| P57, P59, P132, P133, P160 | Undoing and purging | `commands undoing::` |
| P85, P189, P190, P191, P192, P193, P194, P197, P198, P209 | Searches and the indexer | `commands`: `text`, `formats`, `large_search` and `whole_answers`, and the crates `text` and `formats` |
| P54, P56, P68, P69, P72, P98, P110, P126, P127, P130, P137, P138, P139, P140, P141, P142, P143, P144, P146, P148, P149, P151, P158, P159 | The tenant's and operators' tools | `operators`, and `commands losses::` |
| P64, P66, P73, P208 | Rights, rates and the PDF's sandbox | `access` |
| P71 | Keys that open queries | `trial::privacy theft::` |
| P74, P79, P81, P82, P210, P211, P212, P213, P215, P216, P217, P218 | The page and signing in | The page's tests |
| P116, P184 | Shared state, and the Node package | `commands locks::`, and the Node package's tests |
| P181, P182 | Python | The Python package's tests |
| P185, P186, P187 | Installing | The tests of the Debian package and of the pilot |
| P91 | The guides' commands | The guides' tests, and `scripts/demo` from a clean clone. `--quick` was not timed |
| P111 | The code | The known answers, and the crate `scheme` |

### Not checked: 16

| Promises | Why |
| --- | --- |
| P17, P225, P226, P227, P229, P230, P231, P232 | They take many machines, or are figures of speed and size |
| P21, P103 | They depend on a quiet machine's speed. The audit's `burst` kept P21 at `d2c05fb3` |
| P99 | Only libraries that were made large sooner were tried |
| P223, P224, P233 | Nobody tried these limits, or a pilot's privacy on the wire |
| P90 | Only Vulkan's software driver was tried |
| P220 | The build is reproducible. The oldest browsers, and Safari, were not run |
