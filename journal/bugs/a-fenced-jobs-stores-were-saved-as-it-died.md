# A fenced job's stores were saved as it died

Found by: a test that failed by chance, 2 times of 8 under load

**How it showed.** A job lost its lock in an outage, and was ended for that. Its store to a mapping then landed on the next holder's bytes.

**Cause.** The kernel writes a page in nobody's name, so the mount guards it as it would a write by the file's opener, whose job it found by that process's parents. The page is written as the process ends,
when it has another parent and the job may have gone. If the opener had left the mapping to a child and exited, no guard was ever found: 6 times of 6.

**Fix.** An open for reading and writing notes its opener's ancestors, while any job runs. Its writes are guarded by the jobs among those. Once such a job has been fenced, they are refused if the opener is dying or dead,
though the job has gone. A living one is spared, since `ahead shell` goes on with the processes that held no lock.

**Not built.** The supervisor could wait for its processes before it ends. That needs a time limit, since one may be stuck on a mount, and it does nothing for the opener that has exited.

**Cost.** A walk up `/proc` at each such open. In an `ahead shell` that has lost a lock, an older mapping whose opener has exited gives `EIO`.

**What remains.** By the code: if the supervisor is killed outright before the job has heard of the loss, a page that comes after the job's end has no guard.

**Test.** `test_the_stores_of_a_job_that_is_ended_for_its_lost_lock_are_not_saved_as_it_dies`.
