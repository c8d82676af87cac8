# Bug 2251: `sync --delete` leaves a long PDF without its text

**Fixed.** Found by a review of the clients, made within the project. One run stored a long `brief.pdf`, and deleted an older document `brief.pdf.txt`. It cautioned that the text's name was taken. No later sync, or `put` of the folder, supplied the text.

**Cause.** Uploads come before deletions, and afterwards the PDF counts as unchanged.

**Fix.** The device's notes say of a long document that another has had the name of its text. The first `sync` or `put` of the folder that finds the name free sends the file again, whoever freed it.
So the text comes one run after the deletion. Storing it in the deleting run would not have covered an `rm`, or a run that is cut short.

**Test.** The case 2251.

**What is left.** A device that never saw the name taken, as when `ff512f66` stored the PDF and freed the name, takes the PDF for unchanged. `put` that file by itself.
