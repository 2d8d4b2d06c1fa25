# A request for a lock overtook the release of its holder

Bug: C7
Found by: a review of the journal's open ends

**How it showed.** `flock -n` was refused a lock whose holder on the same mount had ended, if one thread of the daemon stalled for over half a second.

**Cause.** The kernel does not wait for the answer to a RELEASE. The daemon gave it a fixed time, and so let time decide what was true.

**Fix.** A request that may not wait is not refused while a thread has yet to answer an earlier RELEASE of that file. That answer comes just after the release has been announced, and requests wait for it from then on anyway.

**What is left.** The fixed time still covers a RELEASE that is queued, or whose thread has read it and not yet entered it in the table. It alone covers a colleague on another machine, and `cp a b; ./b` on a shared host.
We did not let that look-up wait for the release, which saves the file's writes, while the kernel has the folder locked.

**Cost.** A look through the requests in hand, when a file that is locked on this mount is asked for without waiting.

**Test.** `test_a_flock_is_free_once_its_holder_has_ended_though_a_thread_of_the_daemon_stalls`. Our first versions stalled the thread inside its `read`. That stops the whole daemon, and so passed without the fix.
