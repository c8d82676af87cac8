# Bug 1504: `sync --delete` deleted a matter whose name begins alike

**Fixed.** A review of the clients, made within the project, found it.

Only a prefix that ends in a letter or digit gets a `/`. So `--prefix 'Acme Inc.' --delete` deleted `Acme Inc. v. Doe/`.

Adding the `/` was rejected: it would rename all that such a command has stored. It now refuses to delete without `--delete-most`, unless the prefix ends in `/` or a joining mark.

**Test.** The case `1504-…`.
