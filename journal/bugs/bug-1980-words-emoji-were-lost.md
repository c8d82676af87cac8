# Bug 1980: Word's emoji were lost in silence

**Fixed.** A review of the readers of files, made within the project, suspected it. "Agreed 👍" read "Agreed", and the file did not count as partly read.

**Cause.** Word keeps an emoji twice: as `w16se:symEx`, which we did not know, and as a copy for older programs, which we always skipped.

**Fix.** `symEx` is read. So is the copy of anything of an unknown kind that gave no text. A web page's small picture whose `alt` is only emoji reads as those.
To read every copy after an empty original was rejected, since the copy of a plain shape may be a picture, which would mark ordinary files.

**Tests.** `an_emoji_is_read_once_…` and the case `1980-…`. Their files are written by us, and not by Word.
