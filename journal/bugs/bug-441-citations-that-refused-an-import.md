# Bug 441: one corrected citation made a whole export refuse to import

**Fixed.** The citations in a JSON array are taken as they are.

**How it showed.** A clerk corrected a case's citations, with commas between some of them. The export was "verified", but its import said "there are 7 citations, and the limit is 6", and stored 0 of 5 documents.
With fewer pieces the citations came back split otherwise. Found by a tester of the operator's tools, in a review made within the project, apart from the code.

**The cause.** A library keeps whatever a writer gives as one citation. The import joined the exported array into one text, and split that at semicolons and commas.

**The fix.** Only citations that are given as one text are split.

**The test** is `citations_come_back_as_they_were_whatever_marks_are_in_them`. It fails with the program from before the fix. The first case now passes.

**The cost.** A writer's own JSON list that has several citations in one element of an array now gets them as one.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. Two random libraries of 590 names came back the same.
