# Bug 1723: some web pages were indexed as their source

**Fixed.** A review of ordinary files, made within the project, found it. Their hidden words were found, and names with entities were not.

**Cause.** A page was not recognised after a comment of over 4 KB, with a doctype on two lines, or in the SEC's wrapper. After XHTML's `<title/>` all the rest passed for the title.

**Fix.** The first 64 KB are looked at, and those starts are known. An empty tag of that kind is given its end, unless it has one.

**Test.** `a_page_is_read_as_one_…` in `crates/formats/src/tests/shown.rs`.
