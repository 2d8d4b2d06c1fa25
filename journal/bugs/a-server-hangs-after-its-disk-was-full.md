# A server hangs after its disk was full

Bug: audit6
Found by: a tester who checked records against the promises

**How it showed.** A server with several volumes got `ENOSPC` for a few seconds. It said that it was stopping, and 150 s later had neither ended nor served again. A kill and a start mended it.
That happened in both of two runs. Release 0.3.0 was not tried.

**Cause.** Only suspected, from reading. All stores on a disk share one `SstFileManager`. Its thread for recovery may go on using a store that has been closed, and its destructor waits for that thread.

**Fix.** None: it is open. A listener could turn that recovery off, but compactions might then stay off after a soft error. That has not been tried.

**Test.** None. `./dev history --minutes 3 --seed 91706 --harsh --faults full_disk move` showed it. An attempt with a single server gave no result.
