# `suspend` in a job's shell gave no prompt

Bug: load7
Found by: a tester of the fixes to jobs

**How it showed.** In `ahead run -- bash -i`, `suspend` leaves the terminal with no prompt. It works without `ahead`, and in `ahead shell`.

**Cause.** bash had taken the terminal for its own group, so it was neither ours nor lent, and `OwnTerminal::stop_like` did nothing.

**Fix.** The terminal counts as ours if the command's group has it. At `fg` that group gets it back before its `SIGCONT`, since bash would take the `EIO` of a read for the end of its input.

**Cost.** None.

**Test.** `test_a_shell_that_suspends_itself_gives_the_prompt_back`.
