# Why a stopped daemon did not end

**The problem.** Twice, at loads of 200 and 400, the recorder found a daemon alive 30 s after `SIGTERM`, which breaks P47. In both logs the clients had stopped within a second or so, and nothing follows. There are no stacks.

**A deadlock, found by reading.** A WRITE to a file that has readers asks the kernel for its cached pages, and the answer comes as a request. It waited for that until the session had exited. But the stop cancelled the threads that read requests, and
never marked the session. So a WRITE that was in hand just then waited for ever, and the stop for it. Sixteen stops under busy writers did not show it. With that thread held up for 2 s, the first did.
It fits the shared host's case, though nothing proves that it was the cause. The other daemon's mount still gave `EIO`, so it had not come that far: it was probably in the search for watches, which was then not cut short.

**The fix.** Marking the session would cure only this wait. A handler also reads its caller's `/proc`, which can wait for a `munmap` or an `execve`, and those for the mount. So the workers now read on, and fail each new request at once, until none is in hand.

**A bound for the rest.** The same reads can wait for a process that hangs on some other file system, as can the search for a library's users. Once the clients have stopped, all is saved that will be. So 15 s later the daemon ends as if killed, with a message
and status 1, and leaves a dead mount for the next. An alarm does that, since a stop must not need a new thread.

**Stopped helpers.** An `ahead-syncfs` that had been stopped, as by a lab's pause, stayed for ever if its daemon then ended alone, since it never read the end of its socket. It now gets `SIGCONT` when its parent dies. `SIGKILL` would be wrong:
the signal also comes when the thread that started the helper ends.

**The next daemon's search for lost locks** listed the processes once, and forgot a lock that none of them had open. A holder that forks and ends every 2 ms was missed in 3 runs of 3, and wrote on unfenced. The search now goes on
until a listing shows nobody new. If 32 rounds do not get there, the lock stays noted, and is looked for again after 5 s. Keeping it for as long as the old mount is in use would need no search, but one shell that stands in
the dead mount would then cost every change a walk through `/proc`. A job that rejoins gets the same rounds, but is not ended if they run out.

**Tests.** `tests/system/mount/test_mount_stopping.py`.
