# Bug 1412: a new member's open reader is told that she is none, just after `collection add`

**Open,** and no fix has been tried. A record of requests under faults, made within the project, found it. It lasts under 1.5 s, and `28db192e` has it too.

A following reader sends its queries beside its pin, and takes its keys before that pin has brought the new roster. `check_by_pin` should start afresh when the keys' edition has moved. The case `1412-…` shows it.
