# A job wrote through a mount that had been made read-only

Bug: k19
Found by: the review that listed the bugs

**How it showed.** A job overwrote a file through a bind mount after `mount -o remount,bind,ro`. So it did through the main
mount, and through a read-only mount that was the 33rd, or whose path had over 256 bytes.

**Cause.** It read a mount's flags only when it first met it, and took a mount for which its table had no room for the main
one.

**Fix.** Before each walk and each change, the runtime asks the kernel whether the table of mounts has changed, and reads it
again if so (`run/runtime/vfs/mounts.h`). A watch by the supervisor would have heard too late. The job's own table holds 255
bind mounts at paths of any length, and one more is an error.

**Cost.** One `epoll_wait` that does not block, for each path and each change. Its descriptor takes the place of one of the
four that kept the cache's segments open.

**Test.** `test_a_job_cannot_write_through_a_mount_that_has_been_made_read_only` in `tests/system/local_disk/test_outsiders_view.py`,
and the tests of remounts in `test_bind_mounts.py`.

**What remained (files3).** Linux knew nothing of a job's open files, and so allowed the remount under them. [That is cured too](../mount-writers.md).
