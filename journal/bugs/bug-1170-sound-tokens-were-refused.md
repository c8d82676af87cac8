# Bug 1170: somebody in many groups read only until her first token ended, and a token with fractions of a second was called damaged

**Fixed.** A review of the outside services, made within the project, found both.

**Cause.** One token of up to 32 KiB fitted a pass, but a renewed pass has two. Times were read as whole numbers.

**Fix.** A token may have 32,000 bytes, and a pass has room for two. A longer one is refused at the first call, in words that name the groups. Fractions are dropped.

**Cost.** A stranger can have a front hold 64 KiB and not 32 before the check, within the same total.

**Tests.** The two cases `1170-…`.
