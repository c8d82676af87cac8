# Bug 1181: three of the guides' own steps misled or failed

**Fixed.** Reviews made within the project found them.

- **A repeated purge said that nothing was there.** That went with the marks of [bug 1054](bug-1054-a-sync-undid-a-purge.md).
- **`doctor` told a healthy pilot not to upgrade,** since a pilot never has more than 2 failures to spare. It and the sample alert now speak only if some server is out, which takes one more metric.
- **The guide to credentials failed after the pilot's,** since both wrote `clerk.toml`. The pilot's profile has another name.

**Tests.** The three cases `1181-…`, and a row of the doctor's own test.
