# Bug 1941: `give-up` called a text `older`, and `restore` refused it

**Fixed.** Found by a test of the storage, made within the project, in 2 of 23 random give-ups. Once the PDF's name had been restored without a text, restoring the text's name said to restore that PDF first.

**Cause.** `restore` takes a text only for the PDF that it was displaced from. But `give-up` keeps a text as a document of its own, which belongs to no PDF.

**Fix.** Such a version is restored whenever its name is free.

**Test.** The case 1941. **Cost.** That one restoring fetches the catalog.
