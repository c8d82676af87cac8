# Bug 1380: a web page's visible words were dropped in silence

**Partly fixed.** It came with the fix of bug 1102, and a review of that, made within the project, found it. A sheet for phones or for print hid words on every screen, and a rule that showed words again was skipped if simplecss could not match it.

**Fix.** Media queries are worked out for a screen of 1280 by 800, and `html/selectors.rs` matches selectors: siblings, places, attributes, escapes, `:not`, `:is` and `:where`. A sheet in a `template` does not count.
A test that it does not know gives "perhaps". Of such a rule only what shows words counts, so that none is lost.

**What failed.** The first fix widened a showing rule until simplecss could match it. That showed words which a browser hides, and skipped `:nth-child` and ranges of width.
The second took layers for plain rules, and unknown queries for false, and so lost shown words again. Those are now "perhaps" too.
Servo's `selectors` was weighed. It wants a whole tree in the viewer's fixed memory, and would put code under the MPL into the page.

**Cost.** A page whose sheet counts children from the last is read twice.

**What is left:** words stay that a sheet hides only within `@layer` or `@supports`, or by `:has()`, `:empty`, `:only-child`, `:last-of-type` or the like.

**Tests.** `selectors_and_queries_hide_and_show_…`, whose sheets were checked in Chromium, `words_stay_that_a_sheet_…`, `known_bug_1380_…` and the case `1380-…`.
