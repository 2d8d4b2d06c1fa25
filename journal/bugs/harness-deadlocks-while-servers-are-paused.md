# The test harness deadlocked while the servers were paused

Bug: h1
Found by: the review that listed the bugs

**How it showed.** `./dev audit --groups 2` stood still after 80 s, with its servers paused for good.

**Cause.** `Job` let `subprocess` enter the job's folder between `fork` and `exec`. On the share that waits for the servers, and
meanwhile the child held a copy of every descriptor of the harness, among them the pipes of commands that other threads were
starting. If such a command was the one that paused the servers, its thread never saw the end of its output, and never resumed them.

**Fix.** `env -C` enters the folder, after `exec` has closed those pipes. `Job` still returns only once the job is inside, which it
tells from `/proc/PID/exe`, since many tests cut the link next; and it still raises `OSError` if the folder cannot be entered.

**Cost.** One more `exec` for each job of a test.

**Test.** `a_job_that_waits_to_enter_the_share_holds_up_no_other_command`.
