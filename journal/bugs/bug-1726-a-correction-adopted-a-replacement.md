# Bug 1726: a correction adopted a colleague's replacement, and Replace then overwrote it

**Fixed.** A review of the clients, made within the project, found it. The colleague's acknowledged version went without a word to either.

**Cause.** The form shows a colleague's new details, so the correction was made over his version. From then on that counted as the person's own, though she had not been told of its bytes.

**Fix.** Such a correction vouches only for details. Replace and Delete still go by the row that she was shown, and so say that it has changed. After a change of her own, the form adopts no later version at all.

**Cost.** The page cannot tell whether only details changed, so she is then asked once more than needed.

**Test.** The case `1726-…`.
