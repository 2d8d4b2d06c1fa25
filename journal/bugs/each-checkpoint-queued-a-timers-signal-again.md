# Each checkpoint queued a timer's signal again

Bug: procs14
Found by: a tester of processes

**How it showed.** A periodic timer whose real-time signal was blocked had 20 pending, where Linux has one.

**Cause.** The kernel shows a pending signal only by giving it up. A checkpoint put back an ordinary one, which left the timer free to queue the next.

**Fix.** A process takes no checkpoint while a timer with a real-time signal is periodic or has its signal pending. The signal that glibc uses for `SIGEV_THREAD` is left out, since a thread
always waits for it. Other signals merge, but a checkpoint still loses their count of overruns.

**Cost.** Such a process waits for each verdict.

**Test.** `test_a_timer_has_one_signal_pending_at_most`.
