# Ctrl-Z discarded megabytes of output

Bug: term15
Found by: a tester of a job's input and output

**How it showed.** With a slow screen, Ctrl-Z and `fg` lost 395,000 of 400,000 lines.

**Cause.** The copier dropped its window at any flush of the terminal.

**Fix.** It does so only for a flush that follows the interrupt or quit key. A program's `tcflush` drops none of it either.

**Cost.** The prompt after Ctrl-Z comes when the screen has caught up.

**Test.** `test_control_z_and_fg_lose_no_more_output_than_a_terminal_holds`.
