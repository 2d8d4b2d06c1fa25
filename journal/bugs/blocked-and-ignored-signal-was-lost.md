# A signal that was both blocked and ignored was lost

Bug: arun2
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A program ignored and blocked `SIGTERM`, and took it with `sigwait`. One that came soon after it had begun to
ignore it never arrived.

**Cause.** The fix for signals6 tells the kernel to ignore the signal only once the guesses are confirmed. The kernel then
discards a pending one.

**Fix.** The runtime goes on catching a signal for as long as it is blocked. Before `execve` it takes a pending one and queues
it again, which leaves a window of one system call.

**Cost.** Such a program's calls take the slower path.

**Test.** `test_a_blocked_signal_stays_pending_when_the_guess_that_ignores_it_is_confirmed` in
`tests/system/processes/test_outsiders_signals.py`.
