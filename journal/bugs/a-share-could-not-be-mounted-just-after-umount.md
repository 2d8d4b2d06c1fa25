# A share of fstab could not be mounted just after it was unmounted

Bug: setup10
Found by: a tester of the operator's tools

**How it showed.** On a host that has been in use, the second half of `umount /share && mount /share` fails with "the daemon did not start". The log
says "another client is using" the folder. A second try a moment later works.

**Cause.** Confirmed by pausing the old daemon. `umount` returns while that still holds the lock on its folder, presumably as it saves its cache, and
`SharedHost::open_folder` does not wait for the lock.

**Fix.** None yet. Have `packaging/mount.aheadfs`, or the new daemon, wait for a holder of the lock whose mount is gone.

**Test.** `test_a_share_of_fstab_can_be_mounted_as_soon_as_it_has_been_unmounted` in `tests/system/test_services.py`.

**Wrong guesses.** We first tried an idle host, whose daemon ends too quickly for it.
