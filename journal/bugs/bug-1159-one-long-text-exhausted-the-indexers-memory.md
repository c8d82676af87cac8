# Bug 1159: one text of 64 MB exhausted the indexer's memory, at every start

**Fixed.** A review of large libraries, made within the project, found it.

**Cause.** All of a text's words, and the graph of its readings, were in memory at once: about 160 bytes for each byte of a table.

**Fix.** A text is read in pieces of 1 MiB, each with a margin of 32 KiB on both sides. What begins within a piece counts, so a phrase or a citation that crosses its end is found once.
What is gathered could still grow with a text of random words. So a file now has room for 2 million different words, 50 million runs and 500,000 citations. One with more is counted in `without_text`.

**Cost.** The margins add 6% to the reading of a long text. Whether a line's end has broken a word is judged by the piece's other words, and no longer by the whole text's.

**Tests.** The case `1159-…`, which ends the indexer at 1 GB, and `a_text_comes_to_the_same_wherever_a_piece_ends`.
