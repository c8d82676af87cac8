# Bug 1984: a mail whose HTML is all hidden showed its plain copy

**Fixed.** A review of the readers of files, made within the project, suspected it. Words that the HTML hid or blacked out were shown and found, if it had no others.

**Cause.** The plain copy is read where the HTML gives no text, which was meant for an empty page.

**Fix.** It is read only if the HTML hid no words either. Otherwise the mail reads `[unread: plain copy]`, and counts as partly read.

**Tests.** `a_mail_whose_page_is_all_hidden_…` and the case `1980-…`.
