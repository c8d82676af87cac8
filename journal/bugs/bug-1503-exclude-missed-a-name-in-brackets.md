# Bug 1503: `--exclude` missed a name in brackets

**Fixed.** A review of the clients, made within the project, found it.

In `--exclude 'Doe v. Roe [sealed]'` the brackets stood for one letter, and that very folder was published. A pattern is now also tried with its brackets and braces as themselves.
A first version also wrapped brackets that were escaped already, and so left out `Exhibit [A].txt`. A review of the fix found that.

**Tests.** The case `1503-…`, and `a_pattern_matches_letters_…`.
