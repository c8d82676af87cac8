# Bug 1182: `log NAME` left out the collections

**Fixed.** Found by a review of the keys, made within the project. Without `--collection` it listed only everybody's writes of that name, and said that it had verified the whole log.

**Cause.** The name was put into the chosen collection, and with none chosen that is everybody's.

**Fix.** It compares the name's text. The choice of collection is applied as without a name, and each line already said where it lay.

**Test.** The case 1182.
