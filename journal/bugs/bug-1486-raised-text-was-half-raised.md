# Bug 1486: raised ranges, fractions and sentences were read half raised

**Fixed.** Two reviews of the fix of [bug 1104](bug-1104-quote-changed-figures-and-words.md), made within the project, found it.
"$40.⁸⁻¹⁰" was quoted as "$40.-10", 7 3/4 read "7³/4", and a citation in a raised sentence was not found.

**Cause.** Each digit was raised, or not, before the rest of what was raised with it was known.

**Fix.** `crates/formats/src/prose.rs` decides at the end of the raised letters. They stay raised only if they are all numbers, commas and dashes, and no fraction's numerator. Quote takes such a list or range as one mark.

**Tests.** `what_is_raised_together_stays_raised_only_if_it_is_all_numbers`, `web/room/test/exactness.test.ts`, and the cases `1486-…`.

**Cost.** None is known.
