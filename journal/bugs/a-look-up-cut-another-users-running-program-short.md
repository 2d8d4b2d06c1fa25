# A look-up cut another user's running program short

Bug: hostb1
Found by: a tester of the first fixes

**How it showed.** On a shared host Bob had a tool open, which was then overwritten with a larger one. Alice ran that, Bob called
`access` or `chmod` on it, and her program died of `SIGBUS` or `SIGSEGV`.

**Cause.** A reply leaves out the growth of a file that its caller has open, until that user's pages have been dropped. But a running
program's node is everybody's (s16), so Bob's old size truncated it.

**Fix.** Growth is left out only for the caller's own node.

**Cost.** None.

**Test.** `test_a_look_by_somebody_who_has_an_older_version_open_does_not_cut_a_running_program_short`.
