# An unlock tore a sibling's long write

Bug: fence2
Found by: a tester of failover, moves and locks

**How it showed.** One process of a job appended 40 MiB with one `write`, a plain program of that job appended lines to the same file, and a third process released a lock. The job stalled for 15 s, and the `write` returned 2 MiB. There was no fault.

**Cause.** Read, not confirmed. The line waits at the sequencer for the end of the long write. The daemon keeps the unlock until the line is saved, and the rest of the write is behind the unlock. The sequencer then takes the writer for silent.

**First fix.** An unlock or a shared lock waits in the runtime for a sibling's long write, as a change of bytes does. So do `close`, `dup2`, `execve` and `exit`
in a process that has taken locks (`run/runtime/vfs/releases.h`).

**Cost.** Those calls wait for the rest of that write.

**What that left.** A holder that is killed meanwhile cannot wait. And a close looks at the start of the call, so a write that begins and fills a batch before the call ends is missed.

**What was weighed.** The daemon could let the release pass, but the next holder would then miss a write that had returned under the lock. To wait where the descriptor
is forgotten would let another thread reuse its number first. The whole cure is that a write on the mount does not return during a job's long write to its file.

**Second fix.** That cure, in the daemon. Before a long write's first part, the job waits for the mount's writes that its locks guard. From then until the last part is judged, or for 15 s of silence,
such a write to that file waits before it is taken. So no release has one to wait for. The first fix stays, for a write that waits for another job's long write.

**What remains.** By the code, a mapping's page or a truncation of that file can still hold up the release of a killed holder.

**Test.** `tests/system/locks/test_unlocks_during_long_writes.py`.
