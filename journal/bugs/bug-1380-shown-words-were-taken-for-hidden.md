# Bug 1380: a web page's visible words were dropped in silence

**Partly fixed.** It came with the fix of bug 1102, and a review of that, made within the project, found it. A sheet for phones or for print hid words on every screen, and a rule that showed words again was skipped if simplecss could not match it.

**Fix.** A media query counts only if it is known to hold on a wide screen, also in a `media` attribute. A sheet in a `template` does not count. A rule that shows is widened until it can be matched: `:not(…)` and earlier siblings are dropped, and an escaped class becomes an attribute.

**What is left,** by a second reading. A widened rule can show words that a browser hides, and hides too much if it also sets `visibility`. A rule that shows is skipped under `(width >= 768px)`, or with a function such as `:nth-child(2)`.
The sound fix is a library that matches selectors and queries in full.

**Tests.** `words_stay_that_a_sheet_hides_only_elsewhere_or_shows_again`, and the case `1380-…`.
