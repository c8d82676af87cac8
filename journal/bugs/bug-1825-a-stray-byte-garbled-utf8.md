# Bug 1825: one stray byte garbled every accent of a text in UTF-8

**Fixed.** A review of loosened tests, made within the project, found that this part of [bug 400](bug-400-a-quoted-phrase-was-missed.md) had come back, when its test's file gave way to one in UTF-16.
`Peña` was read as `PeÃ±a`, and was not found. The upload did warn.

**Cause.** The detector that replaced our own rule knows no mixtures.

**Fix.** Western text that has UTF-8's small accented letters or punctuation is read as UTF-8, and its other bytes as Windows text. Such a letter counts only beside a small one, since a review found `IRMÃ»` read as `IRMû` (bug 1874). It is still checked for garbled words. The index has such a document anew once it is put again, or after `index --rebuild`.

**Tests.** `a_file_is_found_by_its_words_whatever_its_encoding` has the old file again. `stray_bytes_of_windows_text_…` requires the exact text of the two mixtures that had only to be noticed, and two with bytes of other code pages took their place.
