# Bug 1485: a complaint's guessed title was half in capitals

**Fixed.** Two reviews of the fix of [bug 1105](bug-1105-a-quotations-citation-was-wrong.md), made within the project, found "MARIA Hernandez v. JOHN SMITH", "ADA Lovell" and "Robert Co-op".

**Cause.** Any short word in capitals within a sentence passed for an acronym, and any word with a name's letters lent it a hyphen.

**Fix.** Sentences make an acronym only in a company's name, and only if they do not write their parties in capitals. They add a hyphen only to a word that the caption broke.

**Tests.** `a_case_is_named_as_its_own_sentences_and_running_heads_name_it`, and the case `1485-…`.

**Cost and limits.** Another party's acronym is in title case, unless it is a known one or has no vowel. A company that the sentences call only "ACME", and never "Defendant ACME" or "ACME HOMES", keeps those capitals.
