# A daemon that was starting again showed an empty local folder

Bug: m25

**How it showed.** While a killed daemon waited for its servers, the share's files did not exist. What rsync wrote and
synced there vanished under the new mount.

**Cause.** The daemon, the lab and `mount.aheadfs` all cleared the dead mount first, and the daemon mounted only once it
had connected and checked its cache.

**Fix.** The dead mount stays until the new one is ready. Root, from Linux 6.5 on, mounts beneath it and then takes it
away, so the folder never shows. Otherwise the folder is bare for the milliseconds that `fusermount3` takes, which
refuses both a dead mount and a folder that cannot be written. A user's bare folder is unwritable at all other times,
and the log says if the mount hides files.

**Cost.** An empty mount point of a user other than root stays read-only after the daemon has stopped.

**Test.** `test_a_daemon_that_is_starting_again_shows_no_empty_share` in `tests/system/test_mount_saving.py`. Also
`test_the_bare_folder_never_shows_while_a_dead_mount_is_replaced`.

**Still open** without root: `test_the_bare_folder_never_shows_while_a_dead_mount_is_replaced_without_privileges`
in `tests/system/test_mount_unseen_callers.py`, an expected failure.
