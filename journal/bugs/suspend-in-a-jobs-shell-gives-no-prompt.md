# `suspend` in a job's shell gives no prompt (open)

Bug: load7
Found by: a tester of the fixes to jobs

**How it showed.** In `ahead run -- bash -i`, `suspend` leaves the terminal with no prompt. It works without `ahead`, and in `ahead shell`.

**Cause.** By the code: bash has taken the terminal for its own group, so it is neither ours nor lent, and `OwnTerminal::stop_like` does nothing.

**Fix.** None yet. Count the terminal as ours if the command's second group has it, and give it back to that group at `fg`.

**Test.** `test_a_shell_that_suspends_itself_gives_the_prompt_back`.
