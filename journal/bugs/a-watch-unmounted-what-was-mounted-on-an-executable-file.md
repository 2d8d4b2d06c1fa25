# A watch unmounted what was mounted on an executable file

Bug: retry3
Found by: a tester of the fixes to the mount and the servers

**How it showed.** A local file is bound over an executable file of the share, and somebody on that machine watches the folder. A colleague appends to the file, and the mount goes: its path gives the share's file. An `O_PATH` descriptor of such a file shows "(deleted)" in `/proc` too. Neither happened in 0.3.0.

**Cause.** To tell of an executable's close, `Echoes::change` answers its name with a phantom. The kernel then drops the true entry, and unmounts whatever is on it in every namespace.

**Fix.** The echo is left out if the mount table of any process has a mount point of that name on the share.

**Other ways.** Noting the targets of `mount` calls misses those that the daemon may not look at, as root's usually are. Without the echo, no watcher hears a script being saved.

**Cost.** A look through `/proc` for each close of a watched executable. A file that is named like such a mount point gives no `IN_CLOSE_WRITE`.

**What remains.** A mount that no visible process has, or that is made during the echo, still goes. An `O_PATH` descriptor still shows "(deleted)".

**Test.** `test_a_mount_on_a_watched_file_outlasts_a_colleagues_write` in `tests/system/watches/test_watched_executables.py`.

**Wrong guesses.** I expected the phantom to make `execve` or `stat` fail meanwhile. Neither did. A test that read the file first, and waited only for a later close, passed without the
fix: a look-up for an open puts the echo off for two seconds.
