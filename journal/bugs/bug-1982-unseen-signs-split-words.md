# Bug 1982: signs of no width split words for the search

**Fixed.** A review of the readers of files, made within the project, suspected it. A text with a zero-width space within "eviction" was not found by that word, and such a word, pasted into a search, missed every clean text.
A soft hyphen did not split a text's word, but became a hyphen in a guessed title.

**Cause.** Every sign but a letter, a digit and a soft hyphen ended a word.

**Fix.** Spaces and joiners of no width, and marks of direction, are one more break with two readings, and the index has both. In Latin, Greek and Cyrillic the whole word is the likelier, and is what a search asks for.
Names, parties, guessed details and Find pass over them too. To drop them everywhere was rejected: Thai and Persian part their words so.

**Stored indexes.** An earlier index has only the parts. A shelf now ends with `READING`, and one without it is asked for the parts, as before. A large library's search by such a name is cut short there.
`READING` is also in the header's hash and in the indexer's cache, so an indexer reads every file anew. The format's number stays, since earlier readers can still search the new index.

**Cost.** One byte for each shelf, and one more making of the index.

**Tests.** `signs_of_no_width_split_no_word_…`, `an_index_in_which_signs_of_no_width_…`, `a_guessed_title_is_not_split_…`, "Find sees a word through signs of no width" and the case `1980-…`.
