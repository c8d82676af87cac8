# Bug 1728: the browser kept the chosen collection on disk

**Fixed.** A review of the page, made within the project, found it. The collection's title was in Chromium's session files, also after signing out.

**Cause.** A browser saves each field of a form with its history, unless the field says not to. The fields for typing did, and the choosers did not.

**Fix.** Every field does, also the chooser of a long document's class.

**Test.** The case `1728-…`, in Chromium only.
