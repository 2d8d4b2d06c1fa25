# A timeout ran while its question was held

Bug: term4, term7
Found by: a tester of a job's input and output

**How it showed.** `echo "Keep it?"; read -t 2 || rm file` removed the file across a cut of 3 s, before the question was shown. And a read
gave `EAGAIN` before the job's earlier change was saved.

**Cause.** A poll waited for held output only before it returned, and output to a copier did not count. A read that must not block did not
wait at all.

**Fix.** A poll of outside input with a timeout first waits until the output has left, and so does such a read. That is not enough for bash
5.2, which reads the clock before it polls, and again afterwards. It asks for its input's status just before, so that waits too, as do
`alarm` and `setitimer`. Output from before the process began does not count, or each Python that make starts would wait. A program that
takes its deadline from the clock with none of these calls before it, or that only sleeps, still counts the outage.

**Cost.** A round trip for such a call after held output.

**Test.** `test_a_timeout_does_not_run_while_its_question_is_held` and the next;
`test_a_read_that_finds_nothing_follows_the_change_before_it` and the next.
