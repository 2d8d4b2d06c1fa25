# An outsider who opened a job's pipe through `/proc` found it empty

Bug: chan1
Found by: a review of the known deviations

**How it showed.** Such a reader got nothing, and such a writer did not keep the job's reader from the end of the file. Separately, a pipe that was reopened through `/dev/stdout` left its epoll sets when it was made nonblocking.

**Cause.** The kernel tells nobody of that open in time. The reopened pipe was a duplicate, which `F_SETFL` replaced.

**Fix.** The kernel's pipe has a mode that refuses its owner until it turns real, and the job is shown the usual one. [Root is not refused](../cannot-fix/chan1.md). The duplicate is replaced before it joins a set.

**Wrong guess.** That `fstat` was the only call to meet the mode. So do `statx`, `access`, and the check of rights before another process's pipe is opened. Tests that run as root show none of that, so these drop `CAP_DAC_OVERRIDE`.

**Cost.** An `fchmod` for each pipe. `echo >/proc/PID/fd/0` from outside, which used to get through within 2 s, is now refused.

**Test.** `tests/system/test_sealed_pipes.py` and `tests/system/test_reopened_pipes.py`.
