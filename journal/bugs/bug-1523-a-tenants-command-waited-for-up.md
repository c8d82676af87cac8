# Bug 1523: a tenant's command waited for `up`, only to fail

**Fixed.** Found by [a trial of an office's day](../measurements/an-offices-day.md), made within the project.

**Cause.** It waited for the folder before it looked whether that was a tenant's. `up` holds its own for as long as it runs, and files no rosters there.

**Fix.** It refuses at once, and names the rehearsal.

**Test.** `a_command_that_waits_for_a_folder_says_so_and_a_read_waits_for_none`.
