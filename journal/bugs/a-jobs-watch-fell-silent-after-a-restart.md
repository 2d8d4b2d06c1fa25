# A job's watch fell silent after a restart of the daemon

Bug: watch1
Found by: the audit of the promises

**How it showed.** The job went on under the new daemon, but its inotify watch heard nothing more, and was not told.

**Cause.** The watch is on an inode of the dead mount. The kernel ends it only when that mount's last user has gone, and the job is one.

**Fix.** Once the job is on a new mount, the supervisor makes each watch again there, through a copy of the program's descriptor, and removes the old one. `INOTIFY_IOC_SETNEXTWD` gives the new one
a number that differs only in its top bits, so the runtime translates by masking, with no table to share among processes. It turns the old watch's `IN_IGNORED` into `IN_Q_OVERFLOW`,
which tells the program to look for what it has missed. A watch that cannot be made again, as when its file has gone, does end with `IN_IGNORED`.

**What was tried first.** Only to end the watches. A program that takes no notice of `IN_IGNORED`, such as `inotifywait -m`, stayed deaf.
To leave the old watch in place would need no turning of events, but one that the program had removed would come back at the next restart.

**What remains.** Nothing is done before Linux 5.6, where tracing is forbidden, or for fanotify. A kernel without `CONFIG_CHECKPOINT_RESTORE` ends the watches.
The move waits ten seconds at most for an `inotify_add_watch` that is under way, which could then take a number that was meant for another.

**Cost.** After a restart, a few look-ups for each watch, and a `readlink` for some reads of the kernel's descriptors.

**Test.** `test_a_watch_in_a_job_outlasts_its_daemon`, and the test after it.

**Wrong guesses.** That only a call which begins after a restart needs translating. A watcher is asleep in its `read` all along.
