# Bug 1582: `import` took `_id` for `id`

**Fixed.** A review of `import`, made within the project, suspected it. A record with both was named by `_id`. Likewise `_text_` was stored in place of `text`, and `_title` in place of `title`.

**Cause.** Punctuation in a field's name does not count, and of two that then read alike the first won.

**Fix.** The field of the very name wins, and then the one with the fewest signs. It costs nothing.

**Tests.** `a_field_of_the_very_name_…` and the case `1580-…`.
