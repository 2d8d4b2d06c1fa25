# A child's timeout ran while its parent's question was held

Bug: reout6
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `echo Keep it; timeout 3 head -1 || rm original` removed the file across a cut of 6 s, before the question was shown.

**Cause.** From reading the code: `await_question()` ignores output from before the process began, and `timer_settime` does not call it.

**Fix.** `timer_settime` is trapped. It, `alarm` and `setitimer` wait for a parent's held output too, if standard input comes from outside.
`timerfd_settime` and a poll with a timeout did already.

**Cost.** A recipe that starts a timer, as `timeout` does, waits a round trip for make's echo of it, if standard input is a terminal or an outside pipe.

**Elsewhere.** A deadline that is made of `sleep` and `kill` is not known for one.

**Test.** `test_a_childs_timeout_does_not_run_while_its_parents_question_is_held`.
