# Bug 1871: `--exclude` still missed some whole paths

**Fixed.** Found by a check of the fix for [bug 1820](bug-1820-exclude-missed-a-whole-path.md), made within the project. Sealed files were published, and `sync` exited with 0.

**Cause.** The folder's path used up the `**` of `/srv/**/sealed`, and `matters/sealed` was followed only from the folder above.

**Fix.** The `**` stays, and a start that matches the end of the folder's path is taken off. That brought [bug 1878](bug-1878-exclude-matched-a-folder-above.md).

**Tests.** The case 1820, and `a_pattern_may_begin_with_…`.
