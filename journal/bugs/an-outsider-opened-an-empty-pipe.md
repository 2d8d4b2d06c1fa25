# An outsider who opened a job's pipe through `/proc` found it empty

Bug: chan1
Found by: a review of the known deviations

**How it showed.** Such a reader got nothing, and such a writer did not keep the job's reader from the end of the file. Separately, a pipe that was reopened through `/dev/stdout` left its epoll sets when it was made nonblocking.

**Cause.** The kernel tells nobody of that open in time. The reopened pipe was a duplicate, which `F_SETFL` replaced.

**First fix.** The kernel's pipe had a mode that refused its owner until it turned real, and the job was shown the usual one. The duplicate is replaced before it joins a set.

**Wrong guess.** That `fstat` was the only call to meet the mode. So do `statx`, `access`, and the check of rights before another process's pipe is opened. Tests that run as root show none of that, so these drop `CAP_DAC_OVERRIDE`.

**Root was not refused,** since `CAP_DAC_OVERRIDE` passes every mode. We first held that this cannot be fixed: Linux asks no process about the open of a pipe, and unconfirmed bytes cannot be in the kernel's.
But nothing says that the descriptor must be a pipe. Root's open of a socket through `/proc` gives `ENXIO`.

**Fix.** The job's processes hold the same placeholder as for a file of the share, and the supervisor keeps the real ends. When the pipe turns real, each holder fetches its end, as for a FIFO.
The seal is gone, and so is the `FIONREAD` that each write and each empty read made to notice an outsider's bytes.

| Where the real ends wait | Outcome |
|---|---|
| Nowhere: make the pipe when it turns real | Not built: its inode number would change under a program that has already asked, and `stat`, `statfs`, `readlink` and `chmod` would need imitating |
| In flight, in the queue of a placeholder socket | Not built: Linux counts a user's descriptors in flight against `ulimit -n`, so 512 pipes would break `SCM_RIGHTS` for all that user's other programs |
| With the supervisor | Chosen. A call that reaches the pipe by name borrows the end, so the kernel still answers it. Only `fstat`, which stdio makes in each process, uses a copy of the status |

The supervisor's copy of a writer would keep a real pipe from its end. So it closes each copy once every holder has fetched it, and a process that becomes a plain program first stops counting as a holder.

**Found afterwards.** A named FIFO that was reopened for an epoll set after its writers had gone never gave `POLLHUP`, so its duplicate now stays.

**Cost.** A loop that makes, uses and closes 20,000 pipes took 1.16 to 1.21 s, against 0.50 to 0.70 s before (three runs each, on four cores of a busy machine).
That is about 30 µs more for each pipe, beside the millisecond of the process that usually follows.
Each pipe takes two of the supervisor's descriptors, and is the kernel's from the start once half of those are in use. `echo >/proc/PID/fd/0` from outside is refused, and `lsof` from outside shows a socket.

**Test.** `tests/system/channels/test_pipe_placeholders.py` and `tests/system/channels/test_reopened_pipes.py`. Two tests in which root wrote to a job's pipe from outside are gone with that ability.
