# How forty hosts each make their share of ten million documents in minutes

Every host used to generate, seal, code and hash the whole library for all 40 shares, since a piece's label has the hashes of all. With the long PDFs of up to 16 slots and an index
of 9 KB a document that is 570 GB, in place of 106. [The trial's guide](../../docs/trial.md#a-library-of-ten-million) says what is made now.

| Way | Processor time on each host | Why or why not |
| --- | --- | --- |
| All of it real | About an hour (calculated from the rate below) | Forty machines wait for that |
| A host codes only its own piece, and the plan has all labels | Most of the same (not built) | To code one piece still takes every byte of the stripe, sealed and hashed. The labels are 190 MB |
| Long rows and the index as filler that nobody can read | As below | A write to a long document would fail, and reads would have to avoid most names |
| **Short documents real, and most other stripes the same in every seat** | **12 minutes** | Such a stripe is a constant polynomial, so every share's piece is the seat itself: one generation and one hash, in place of 24 and 40 |

A row of 24 copies is still 24 real documents, because a moved document keeps its key. An index's stripe cannot be both, since each seat has its own name and path. So one in 37 is coded in full, and the load asks for those.

**Measured** with the optimised dev profile on 8 threads of a busy EPYC: the plan for ten million took 752 processor-seconds, 243 s and 2.8 GB, and its folder has 244 MB. About 120 GB of it are coded in full.
At a fiftieth of the size a plan took 22 processor-seconds and a host 21, so a host's figure above is the plan's. A third of those was the system's, for memory that was given back and
taken again. With glibc told to keep it, as `bench/caseworkers` does, the system had 2% of the large plan's time.

**What it gives up.** A server that scanned another share's piece of a constant stripe would go unnoticed, and so would a read of the wrong seat in a row of copies. The stripes that are coded in full show both.

**A search** could have been the client's own, over a generated header. That would tie the trial to the index's inner format, so the trial takes the client's rounds itself, and its waits lack the device's pauses.
On that library's index a device spent 56 ms in `Index::of_hands` and 42 ms in `find_for_hands` for each search.
