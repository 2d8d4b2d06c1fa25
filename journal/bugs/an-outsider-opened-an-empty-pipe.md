# An outsider who opened a job's pipe through `/proc` found it empty

Bug: chan1
Found by: a review of the known deviations

**How it showed.** Such a reader got nothing, and such a writer did not keep the job's reader from the end of the file. Separately, a pipe that was reopened through `/dev/stdout` left its epoll sets when it was made nonblocking.

**Cause.** The kernel tells nobody of that open in time. The reopened pipe was a duplicate, which `F_SETFL` replaced.

**Fix.** The kernel's pipe has a mode that refuses its owner until it turns real, and the job is shown the usual one. The duplicate is replaced before it joins a set.

**Wrong guess.** That `fstat` was the only call to meet the mode. So do `statx`, `access`, and the check of rights before another process's pipe is opened. Tests that run as root show none of that, so these drop `CAP_DAC_OVERRIDE`.

**Left.** Root is not refused, since `CAP_DAC_OVERRIDE` passes every mode. We first held that this cannot be fixed: Linux asks no process about the open of a pipe, and unconfirmed bytes cannot be in the kernel's.
But nothing says that the descriptor must be a pipe. Root's open of a socket through `/proc` gives `ENXIO` (tried). So the ends could be placeholders, as a share file's is, and be replaced when the pipe turns real, as a FIFO's are.
That would also end the seal. It is not built, and its cost is not measured.

**Found afterwards.** A descriptor with `O_PATH` showed the seal, so that open now makes the pipe real. A named FIFO that was reopened for an epoll set after its writers had gone never gave `POLLHUP`, so its duplicate now stays.

**Cost.** An `fchmod` for each pipe. `echo >/proc/PID/fd/0` from outside, which used to get through within 2 s, is now refused.

**Test.** `tests/system/channels/test_sealed_pipes.py` and `tests/system/channels/test_reopened_pipes.py`.
