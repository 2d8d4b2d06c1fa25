# Timing a job gives no processor time

Bug: novice2
Found by: a tester of the clients, with everyday tools

**How it showed.** `wait4` of `ahead run`, as by `time`, gave under a millisecond for a command that had used a second, and GNU time showed none of its 300 MB.
That was so every time. With `--wait` both are right.

**Cause.** By the code: The command is a child of the supervisor, and `run_ahead` in `run/supervisor/start/front.cc` returns without having reaped that.

**Fix.** If the job has ended, the supervisor reaps its children, and `ahead run` reaps the supervisor. That [cannot be done](../cannot-fix/novice2.md) while a process outlives the command.

**Test.** `test_the_usage_of_ahead_run_includes_that_of_its_command`.
