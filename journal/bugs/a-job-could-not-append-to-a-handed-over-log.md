# On a shared host, a job could not append to a log that another user had opened

Bug: uclient10
Found by: a tester of the clients

**How it showed.** `sudo -u build ahead run make >log` failed with "write error: Permission denied", and the log stayed empty. Without `ahead run` it worked.

**Cause.** An append to an inherited file of the share becomes a change of the job's, which is judged as the job's user. The descriptor has the rights of whoever opened it.

**Fix.** If the job's user may not write to the file, or cannot reach it, the append goes through the mount, which writes as the opener.

**Cost.** Only such appends are slower.

**Test.** `test_another_users_job_can_append_to_the_log_that_it_was_handed` in `tests/system/shared_host/test_shared_host_descriptors.py`.
