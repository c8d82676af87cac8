# Bug 1481: a dropped folder went to the collection that was chosen next

**Fixed.** A review of the clients, made within the project, found it. A clerk dropped a folder for Housing, and chose Everybody's while the browser listed it, which takes 5 s for 4,000 files. All of it was published.

**Cause.** The destination was taken after the listing.

**Fix.** It is taken in the event of the drop, once for all its folders and files. A file chooser already gives its files in one event, and a replacement goes by the document that it replaces. It cost nothing.

**Test.** "what is dropped goes to the collection of that moment" in `testing/browser/between-collections.test.js`.
