# Bug 1412: a new member's open reader was told that she is none, just after `collection add`

**Fixed.** A record of requests under faults, made within the project, found it. It lasted under 1.5 s, and `28db192e` has it too.

**Cause.** A following reader sends its queries beside its pin, and took its keys before that pin had brought the new roster. The secret half then kept that keyring for all later tries.

**Fix.** Each try has its keyring with its snapshot, and starts afresh if the pin has led to a later edition. The edition moves for everybody at once, so that shows neither the name nor who is a member.

**Cost.** A read that meets a change of members so is scanned twice.

**Tests.** The case `1412-…`, and `a_new_member_is_never_told_that_she_is_none`.
