# A test raced `timeout` against a shell's `vfork`

Bug: alast1
Found by: the author of the fixes to the order of effects, on a busy machine

**How it showed.** `test_they_act_as_the_kernels_do_and_do_not_wait` failed about once in 50 runs under load. Either a signal had
waited for the server, or the job's output never ended.

**Cause.** The test was wrong. It ran `timeout 0.01 sh -c ": >file; sleep 600"`, so the time could be up just as the shell started
`sleep`. dash blocks all signals before `vfork`, and a signal that comes then misses the child, on Linux too: `strace -e
inject=vfork:delay_enter=...` shows it without a job. That `sleep` kept the output open. A moment later the child is in the
middle of its birth and cannot take a checkpoint, so the sender rightly waits.

**Fix.** The `sleep` that only the signal to the group can end is started before `timeout` is, and the other one by `exec`. The test now
meets that member of the group every time. On three or four crowded cores, 12 of 677 runs failed before, and none of 1,483 after.

**Cost.** None.

**Test.** That one, in `tests/system/processes/test_signals.py`, with `comes_from_timeout` in `tests/system/programs/own_signals.py`.
