# Bug 1107: Cited by said that nothing cites a ruling that is cited

**Fixed,** but for 2 of 149 citers. A review of the reading room, made within the project, found it. Among 193 opinions, stored by a plain `put`, 14 rulings had an empty list.

A citation had to have a title's very word after the `v.`, and one of its words before. But guessed titles keep first names, and write agencies out.
Now a title is also known by each party's initials and by the second party's surname, and a citation by its first party's last word that is written out.

That lists 147 of the 149 citers, where it was 117, and no wrong one. The reference was a plain scan for the parties and the volume. Six that it did not confirm were judged from their passages or titles, and are model-labelled.
One of the two that are missed has a word of the name broken without a hyphen, and the other has a dash for its blank page. Two tests `known_bug_1107_…` show them.

A row that opened at "Not found" went with [bug 1123](bug-1123-the-pages-smaller-untruths.md).

The test is `a_title_with_first_names_…` in `crates/text/tests/searching.rs`.
