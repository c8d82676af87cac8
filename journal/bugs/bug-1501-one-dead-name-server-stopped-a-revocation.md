# Bug 1501: one dead name server stopped a revocation

**Fixed.** A review of the core, made within the project, found it.

`tenant revoke` and `publish` gave each node 5 s by the wall, which the look-up used up. They said that too few servers answer. They now wait by the device's `LineClock`.

**Cost.** With every name server down, the refusal comes up to 5 s later.

**Test.** The case `1501-…`.
