# A failed job ended with status 0

Bug: rejoin2
Found by: repeated runs of a test of restarts

**How it showed.** Once in five runs, a job that ended just as it rejoined a new daemon said that not all was saved, and yet `ahead run` gave 0. Any status could be lost so.

**Cause.** The supervisor tells the status and closes its socket. If a message from `ahead run` lay unread there, such as its answer about the new daemon or a signal that it had passed on,
the kernel gave `ahead run` `ECONNRESET` before the status. It took that for the supervisor's end, and returned the supervisor's own status.

**Fix.** It reads on after that error, which the kernel gives only once.

**Cost.** None.

**Test.** `test_the_status_arrives_though_the_supervisor_leaves_a_message_unread` forces that order with a preloaded library, and gave 0 for `exit 7` without the fix.

**Wrong guesses.** That the supervisor had noticed the daemon's end too late.
