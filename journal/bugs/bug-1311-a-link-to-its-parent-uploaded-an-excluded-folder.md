# Bug 1311: `sync` uploaded an excluded folder through a link to its parent

**Fixed.** Found by a check of the uploads' fixes, made within the project.

**How it showed.** With `--exclude 2027/sealed` and a link `current` to `2027`, every reader got `current/sealed/intake.txt`.

**The cause.** Only a link itself was judged by its real path, and not what lies below it.

**The fix.** All that is reached through a link is judged by both paths. That costs one more look-up for each such file, if anything is excluded.

**The test.** `1311-a-link-to-its-parent-uploads-an-excluded-folder.py`.
