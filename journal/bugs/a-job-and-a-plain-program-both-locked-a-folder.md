# A job and a plain program both locked one folder

Bug: k11
Found by: the review that listed the bugs

**How it showed.** `flock folder command` ran in a job and on the plain mount of the same machine at once.

**Cause.** The kernel keeps a folder's `flock` to itself, and the job asked only the servers.

**Fix.** A job takes both. It waits until it is committed, opens the folder on the mount by its path, and locks that. The supervisor keeps the
descriptor until the job's last close. If the servers then refuse, the kernel's lock is given back.

**Cost.** Locking or unlocking a folder in a job takes some round trips. The plain mount's lock on a folder still holds on one machine only.

**Test.** `test_a_job_and_a_plain_program_cannot_both_lock_a_folder`, and the two tests after it.
