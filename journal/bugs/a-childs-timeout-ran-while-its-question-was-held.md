# A child's timeout ran while its parent's question was held

Bug: reout6
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `echo Keep it; timeout 3 head -1 || rm original` removed the file across a cut of 6 s, before the question was shown.

**Cause.** From reading the code: `await_question()` ignores output from before the process began, and `timer_settime` does not call it.

**Fix.** None yet. Wait in `timer_settime` too, for the parent's output as well, if standard input comes from outside.

**Test.** `test_a_childs_timeout_does_not_run_while_its_parents_question_is_held`.
