# A running job missed rarer changes of the mounts

Bug: jobs8
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** A disk was mounted on `a/build` while a job ran. After `mv a moved`, the job found the hidden folder at `moved/build`. It also ran
a program after a remount with `noexec`, and went on using the share under a mount that covered it. A read-only mount on top of the one in which it worked gave it `EROFS`.

**Cause.** The job knew mounts by their paths, and the kernel reports no change of its table when a folder above one is renamed. Of the options it read only `ro`.

**Fix.** Each mount of the share is known by the kernel's id, and has its own `ro`, `noexec` and `nosymfollow`. An absolute path is left to the kernel while the share is covered.
Before it enters a mount inside the share, the job sees whether that is still there, and reads the table again if not. While there is such a mount, the kernel renames folders.

**Cost.** Those renames wait. While something else covers the share, a job goes on in the folder where it works, but is ended with a message by a call that must go through the mount.

**Test.** `test_a_job_follows_rarer_changes_of_the_mounts` and the two after it in `tests/system/files/test_bind_mounts.py`.
