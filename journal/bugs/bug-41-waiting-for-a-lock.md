# Bug 41: commands waited for a lock with no limit and no word

**Fixed.** A tenant's command hung silently behind `up` or a prompt for the passphrase. A `get` hung behind another that was suspended. `node wait --for` aborted on a very long time.

**Fix.** A tenant's command says what it waits for, and then waits, since a revocation should not give up. A reader waits 15 s for its folder, and then fails and says why.
`node wait` compares what has elapsed, and adds nothing to a clock.

**Test.** `a_command_that_waits_for_a_folder_says_so_or_gives_up`. It was not run without the fix. Both first cases now pass.

**Cost.** A turn at a folder is now polled for each millisecond, and one that takes over 15 s fails another command.

**Tried again.** A review made within the project, apart from the code, reran both first cases, and read what each caller does when it gets no turn. That held.
