# Bug 580: `--since` took a time in another zone for UTC

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. With `--since 2027-01-06T11:34:07.000+02:00`, `log` listed nothing and `restore --writer` found no write, so a forgery stayed.

**Cause.** The parser of times ignores any six characters from a `+` that follows a fraction of a second, and a few characters after a `Z`.

**Fix.** A time may end in `Z` or `+00:00`, and has no other mark of a zone. Any other is refused, as it already was without a fraction. Nothing else reads times with that parser.

**Test.** `a_time_in_another_zone_is_not_taken_for_utc`.

**Cost.** None.
