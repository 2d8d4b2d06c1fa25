# SIGCHLD told of an exit that had been undone

Bug: r4
Found by: the review that listed the bugs

**How it showed.** A child exited with 77 under a wrong guess and was brought back, and its parent still got `SIGCHLD` with that
status. A parent that ignored `SIGCHLD` under a wrong guess lost a child's status for good.

**Cause.** Neither the real signal nor the status that went with it was undone, and an exit read whether its parent ignores
children without depending on that.

**Fix.** What a parent has been told is undone with the exit, and the real signal only says to look there. If nothing is new it
is dropped, and a call that it had cut short goes on; `sigpending` agrees. Starting or ceasing to ignore children waits for the
process's guesses if it has any children.

**Cost.** A round trip for a process with children that changes whether it ignores them.

**Test.** `test_a_childs_end_under_a_wrong_guess_leaves_no_trace_in_its_parent` in `tests/system/processes/test_process_deaths.py`.
