# Bug 1727: in Node, `describe` without details erased them

**Fixed.** A review of the clients, made within the project, found it. Three other slips threw a `TypeError`.

**Cause.** It shared the default of `put`, where no details is a sound wish.

**Fix.** That fails as `input`, and so do names that are no array and a search without a listing. A heading may have a title alone.

**Test.** The case `1727-…`.
