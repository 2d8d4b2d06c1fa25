# A running job misses rarer changes of the mounts

Bug: jobs8
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** A disk was mounted on `a/build` while a job ran. After `mv a moved`, the job found the hidden folder at `moved/build`. It also ran
a program after a remount with `noexec`, and went on using the share under a mount that covered it. A read-only mount on top of the one in which it worked gave it `EROFS`.

**Cause.** The job knows mounts by their paths, and the kernel reports no change of its table when a folder above one is renamed. Of the options it reads only `ro`.

**Fix.** Still open, and not attempted. Mounts would have to be known by their ids, and those inside the share by the folder that they cover.

**Cost.** None.

**Test.** `test_a_job_follows_rarer_changes_of_the_mounts` in `tests/system/test_bind_mounts.py` is expected to fail.
