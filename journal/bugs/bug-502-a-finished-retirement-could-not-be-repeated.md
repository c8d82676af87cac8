# Bug 502: repeating a finished `publish` failed once the retired cell was off

**Fixed.** Suspected by a tester of the operator's tools, in a review made within the project, apart from the code, and then shown by the test below. The command exited with 4, and said that 40 servers could not be told, though all had been.

**Cause.** Each run put all the servers that the roster retires back on the list of those to tell.

**Fix.** The list is saved before the roster is filed. So a run for a roster that is filed already adds only servers that answer.

**Test.** `a_retirement_can_be_published_again_with_its_cell_off_once_that_has_been_told`, which fails without the fix. It also shows that an interrupted retirement is still refused.

**Cost.** None.
