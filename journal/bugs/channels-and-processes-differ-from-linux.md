# Small ways in which a job's channels and processes differ from Linux's (open)

Bug: chan1, chan2, chan3, chan4
Found by: a review of the known deviations in docs/system-calls.md

**How it showed.** Each was written down as a deviation, but had no test and was not among the known issues. All but a few
now have a case that gives one answer on Linux and another in a job.

**Cause.**

- chan1. A job's channels are in its memory, and turn real only when the job learns of an outsider. The kernel tells nobody
  of an open through `/proc`, and a client cannot see the kernel's queue of another process's listener. A connection is made
  real by the supervisor, while the job's sockets still hold its ports.
- chan2. The runtime lives in the process, and needs descriptors and signals there. A writer's edge counts every change of
  the pipe, since one that is missed would hang it.
- chan3. The kernel runs the runtime, not the program, forgets a zombie that the supervisor has reaped, and has the limits
  that the runtime needs.
- chan4. Only root can choose a pid or raise a priority, and only a tracer can read another process's pending signals whole.

**Fix.** Four cases have been fixed: [another process's program](another-process-seemed-to-run-the-runtime.md), [a client's name](queued-client-had-a-made-up-name.md), [signals at `execve`](last-signals-lost-at-execve.md) and
[a process's own limits](own-limits-in-proc.md). None was tried for the rest. chan1 would go only if every channel were the kernel's from the start, which is `--wait`. chan3 could be
mended file by file in `run/runtime/vfs/proc_view.cc`.

**Cost.** None.

**Test.** `tests/system/processes/test_process_deviations.py`, whose cases are expected to fail.

**Since.** Most of these are fixed: see [channels](../channels-with-addresses.md), [/proc](../proc-of-other-processes.md) and [signals and priorities](../what-a-new-process-lacks.md).
