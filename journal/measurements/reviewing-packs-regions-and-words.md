# Reviewing the packs, the regions, the look-ups and whole words

Each was read, and tried, in a review made within the project by somebody who had not written it.

## What was mended

| Where | What was wrong |
| --- | --- |
| [Packs](../decisions/packed-shard.md) | A piece that was dropped while somebody still held its bytes lost its slot, so that they read another piece's. A server that lacked pieces kept its outdated ones packed. A shard stayed loose after its workers had left. The seeded test caught 5 of 7 planted faults, and a new test catches the other two |
| [Look-ups](../decisions/batched-look-ups.md) | A reader took its parked queries before the look-up, and did not check again whether its machine had been copied. Two copies could then have aimed one set |
| Whole words | Seven kinds of sum, docket number and section matched wrongly, and an earlier index took `500 U.S. 20` for `$500` |
| The page | It kept a snapshot only for an opening that showed a document, so a later write could tell that a retrieval had failed. A second replacement could overwrite a colleague's |
| A member's write | It gave a long roster only 5 s, too few on a slow line. The simulation found that |
| Tests | One case could no longer fail, and 34 variants of fixed bugs had left the gate |

## What is left

These come from reading, and none was reproduced.

| Symptom | Cause |
| --- | --- |
| At a high rate of look-ups, a distant server may have dropped the totals from which a read wants further sums | A look-up's reply that is still on its way when its gathering ends is never released, and counts as a full answer for 4.4 s |
| A graphics card holds a piece twice | It knows a piece by its place too, and a piece that moved keeps both until it is rewritten. Mended since |
| A relay goes on saying that too many answers are wrong | For the blocks only a probe of blocks clears that, and those follow searches |
| A search's query costs a message thread a walk over all blocks | Their width is checked for each query, and not once for each view. Mended since |
| A relay parks for fewer devices than its comment says | A set for a large library is about 32 KB larger. The trial's light followers do not park that part |
| A query is held up by 0.3 ms for each of some pieces | It raced the end of a round of packing, and reads them back |

One check is lacking: the simulation's libraries are too small to be packed.

A last reading of the reviewers' own changes found these, which are open too.

- Until an earlier index has been made anew, a quoted `"$500"` still matches `500 U.S. 20`.
- A purge does not mark the bytes of a version that it cannot read, or that its own commit displaces.

## Under faults, at `2a79713d`

Somebody who wrote none of it recorded clients under load and faults. No answer was wrong or stale, and no write was lost. Two of the six runs broke a limit on time.

| Run | Reads / writes | Outcome |
| --- | --- | --- |
| The recorder with searches in a large library, seed 860786 | 4,186 / 543 | Kept |
| The same with 6,000 documents, seed 786204 | 5,118 / 7,243 | Kept |
| The usual recorder, seed 354430 | 2,895 / 435 | **Broken:** a direct read of 1,024 slots took 31.6 s. By its symptom that is bug 2181 |
| The usual recorder, seed 835812 | 4,588 / 740 | **Broken:** two direct reads of 64 slots took 15.5 s on a device that was paused twice. The checker counted a second pause as waiting, as a made-up record has since shown, and no longer does. This run was not judged again |
| A trial of 6,000 full documents, packed, with kills, pauses, cuts and a wipe | 10,025 / 1,551 | Kept |
| A trial of 12,000 of mixed sizes, packed, with six wiped | 6,384 / 2,484 | Kept |

Of the long tier, the planted bugs, the card's scan on the software driver and the other systems ran. All passed but the upgrade in turn, whose test expected one space too many after the new wire version. It passed once that was mended.
