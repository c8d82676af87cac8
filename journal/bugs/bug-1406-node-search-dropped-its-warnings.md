# Bug 1406: Node's search by name gave another case as a plain match

**Fixed.** A review of the clients, made within the project, found it. In a large library, "Smith v. Jones, 500 U.S. 1" gave an Ohio case of that name, which the command marks.

`rankText` copied some of a result's fields, and not `unconfirmed` or `outdated`. It now has both, at no cost. The case `1406-…` shows it.
