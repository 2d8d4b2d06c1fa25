# A daemon hung at its start if its folder was below its mount

Bug: setup7
Found by: a tester of the operator's tools

**How it showed.** With `mount = '~/share'` and `folder = '~/share/.cache'`, the daemon connects and mounts, and then neither serves nor ends nor says
why. Killing it leaves a dead mount, and the gate's below that.

**Cause.** Its first thread was seen waiting in `fuse_get_req`, before any worker had started. From reading, `Mount::start` uses a path in the folder
between mounting and serving.

**Fix.** The daemon refuses to start if its folder or its credentials lie inside its mount, by any symlink.

**Cost.** None.

**Test.** `test_a_daemon_whose_folder_is_below_its_mount_starts_or_says_why_not` in `tests/system/operating/test_clients_paths.py`.

**Wrong guesses.** Trailing slashes, symlinks, spaces, commas and long names in either setting work.
