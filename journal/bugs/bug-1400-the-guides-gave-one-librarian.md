# Bug 1400: whoever followed the guides got one librarian, whose stolen key can destroy anything

**Fixed.** A reading of the guides against the threat model, made within the project, found it.

**Cause.** The rehearsal kept to one librarian to stay short, and only pointed to the page on three. The pilot did not even do that.

**Fix.** Both guides make three on etcd, and all later pages of the rehearsal run with them. `doctor` warns of one or two. `up` keeps one.

**Cost.** A rehearsal needs etcd, and each commit waits for a second signature.

**Tests.** `the_guide_works_from_an_empty_folder`, the web guide's test and `testing/deployment/run` use three. The other operators' tests keep their one librarian, since they copy and spoil its register as a file.
