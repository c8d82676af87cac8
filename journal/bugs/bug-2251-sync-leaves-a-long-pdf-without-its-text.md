# Bug 2251: `sync --delete` leaves a long PDF without its text

**Open.** Found by a review of the clients, made within the project. One run stored a long `brief.pdf`, and deleted an older document `brief.pdf.txt`. It cautioned that the text's name was taken. No later sync, or `put` of the folder, supplied the text.

**Cause.** Uploads come before deletions, and afterwards the PDF counts as unchanged.

**No fix was tried.** The run could store such a PDF again once it has freed the name.

**Test.** The case 2251 shows it.
