# Bug 1380: a web page's visible words were dropped in silence

**Partly fixed.** It came with the fix of bug 1102, and a review of that, made within the project, found it. A sheet for phones or for print hid words on every screen, and a rule that showed words again was skipped if simplecss could not match it.

**Fix.** Media queries are worked out for a screen of 1280 by 800, and `html/selectors.rs` matches selectors: siblings, places, attributes, escapes, `:not`, `:is` and `:where`. A sheet in a `template` does not count.
A test that it does not know gives "perhaps". Words that such a rule may hide are kept. If only its condition is in doubt, they read `[perhaps hidden: like this]`, and mark the file as partly read.
Layers, rules within rules, `:empty` and `:only-child` are worked out, since ordinary pages have them and must not get that mark.

**What failed.** The first fix widened a showing rule until simplecss could match it. That showed words which a browser hides, and skipped `:nth-child` and ranges of width.
The second took layers for plain rules, and unknown queries for false, and so lost shown words again. Those are now "perhaps" too.
The third marked the words of unknown selectors too, so that one `div:has(>.ad)` marked a whole page.
Servo's `selectors` was weighed. It wants a whole tree in the viewer's fixed memory, and would put code under the MPL into the page.

**Cost.** A page whose sheet looks ahead, as `:last-child` and `:empty` do, is read twice.

**Then.** `:has()` and the places from the last of a name are worked out. The first reading notes 64 bits for each element, and one pass from the page's end joins them, so no tree is needed.
With those known, an unknown test marks its words again, if it picks its elements by a name or an attribute. Words far beyond the left edge, or clipped to nothing, are left out, unless another offset or a margin may bring them back, which a review found to lose shown words (bug 1873). A few words of no size or opacity are marked.

Words are also left out of a block of no height or width that cuts off what it holds, unless padding, a least size, `flex` or an animation may give it room. `words_are_hidden_by_a_box_that_has_no_room` was the expected failure.

**What is left:** words stay, with no mark, under another box, in a box that has only too little room, or in a whole block of no opacity, which a script may fade in. That takes laying the page out, or running its scripts.

**Tests.** `selectors_and_queries_hide_and_show_…`, whose sheets were checked in Chromium, `words_stay_that_a_sheet_…`, `words_say_so_where_…`, `words_are_hidden_by_…`, `known_bug_1380_…` and the case `1380-…`.
