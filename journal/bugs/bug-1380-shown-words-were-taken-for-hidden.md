# Bug 1380: a web page's visible words were dropped in silence

**Fixed.** It came with the fix of bug 1102, and a review of that, made within the project, found it. A sheet for phones or for print hid words on every screen, and a rule that showed words again was skipped if simplecss could not match it.

**Fix.** A media query counts only if it is known to hold on a wide screen, also in a `media` attribute. A sheet in a `template` does not count. A rule that shows is widened until it can be matched: `:not(…)` and earlier siblings are dropped, and an escaped class becomes an attribute.

**Cost.** Such a rule can now show words that a browser hides. One with another function, such as `:nth-child(2)`, is still skipped.

**Tests.** `words_stay_that_a_sheet_hides_only_elsewhere_or_shows_again`, and the case `1380-…`.
