# Bug 1521: a killed `migrate library` refused its own folder

**Fixed.** Found by a review of the operator's tools, made within the project. Repeated after an early kill, it said that the folder was not empty.

**Cause.** The file that marks the folder as unfinished was written by way of a draft, and the kill left only that.

**Fix.** The file is empty, so it is created in one step.

**Test.** The case 1521.
