# A daemon that was starting again showed an empty local folder

Bug: m25
Found by: the review that listed the bugs

**How it showed.** While a killed daemon waited for its servers, the share's files did not exist. What rsync wrote and
synced there vanished under the new mount.

**Cause.** The daemon, the lab and `mount.aheadfs` all cleared the dead mount first, and the daemon mounted only once it
had connected and checked its cache.

**Fix.** The dead mount stays until the new one is ready. Root, from Linux 6.5 on, mounts beneath it and then takes it
away, so the folder never shows. Anybody else mounts on a new folder beside it, and swaps the two names with `RENAME_EXCHANGE`. The kernel
allows that to a process in whose own mount namespace neither is a mount point, so a child does it from an empty one.

**What is left.** A user who may have no user namespace, or may not write to the folder above the mount point, or names it by a symlink, has only
`fusermount3`. That refuses both a dead mount and a folder that cannot be written, so the folder is bare for the milliseconds that it takes. It is
unwritable at all other times, and the log says if the mount hides files. They are not destroyed.

**In libfuse's source.** `check_perm` (`util/fusermount.c`) needs `lstat` of the mount point to succeed, which it does not on a dead mount, and then `access(W_OK)`, as the user. So for that moment
the folder must be bare, and writable for every process of that user.

**Cost.** An empty mount point of a user other than root stays read-only after the daemon has stopped. After a swap it is a new folder, and any local files
that the mount hid are in `.NAME.next` beside it.

**Test.** `test_a_daemon_that_is_starting_again_shows_no_empty_share` in `tests/system/mount/test_mount_saving.py`. Also
`test_the_bare_folder_never_shows_while_a_dead_mount_is_replaced` there, and `..._without_privileges` in `test_mount_unseen_callers.py`, whose
case with no namespace is an expected failure.
