# A job's watch fell silent after a restart of the daemon (partly open)

Bug: watch1
Found by: the audit of the promises

**How it showed.** The job went on under the new daemon, but its inotify watch heard nothing more, and was not told.

**Cause.** The watch is on an inode of the dead mount. The kernel ends it only when that mount's last user has gone, and the job is one.

**Fix.** Once the job is on a new mount, the supervisor removes each watch on the old one through a copy of the program's descriptor. The program
reads `IN_IGNORED`, and can watch again.

**What was weighed.** A watch on the new mount gets another number. `INOTIFY_IOC_SETNEXTWD` can choose the number, but only one that is free, and to
free it queues the `IN_IGNORED` on which a program forgets it. So the runtime would have to translate the numbers in every read of events.

**What remains.** A program that takes no notice of `IN_IGNORED`, such as `inotifywait -m`, stays deaf. Nothing is said before Linux 5.6, where
tracing is forbidden, or to fanotify.

**Cost.** A look at each process's descriptors after a restart.

**Test.** `test_a_watch_in_a_job_is_told_that_it_has_ended_with_its_daemon`. `test_a_watch_in_a_job_outlasts_its_daemon` is still an expected failure.
