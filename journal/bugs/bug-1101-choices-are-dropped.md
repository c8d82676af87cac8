# Bug 1101: a form's choices were dropped, and the sentence read on

**Fixed.**

A review of ordinary files, made within the project, found it. "The motion is DENIED with prejudice" read "The motion is with prejudice". Boxes vanished from RTF, and signs read `�`.

**Cause.** A file keeps no text for a choice, and only a place in a font for a sign. The readers took text alone.

**Fix.** Word, RTF and OpenDocument share one `Field`, and all formats one table of signs (`fields.rs` and `signs.rs` in `crates/formats`). Web pages' and OpenDocument's controls are read too.
A PDF that asks for new appearances is read by its values. A sign that is not known marks the file as partly read.

**Tests.** `crates/formats/src/tests/choices.rs`, and `a_form_that_asks_for_new_appearances_is_read_by_its_values`.

**Cost and limits.** Of Wingdings 2 and Webdings, little more than the boxes and ticks is known.
