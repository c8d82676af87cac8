# Bug 1312: `import` refused a JSON record for a field that it did not need

**Fixed.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1026](bug-1026-import-stored-other-texts.md).

**How it showed.** A record with its text in `text`, and a list in `content`, was called unsound.

**The cause.** A list or an object in any of the fields for a text was refused as the record was parsed.

**The fix.** It is refused where the text is chosen, and so only if no field before it has one.

**The test.** `1312-import-refuses-json-for-a-field-it-does-not-need.py`.
