# A share of fstab could not be mounted just after it was unmounted

Bug: setup10
Found by: a tester of the operator's tools

**How it showed.** On a host that had been in use, the second half of `umount /share && mount /share` failed with "another client is using" the folder.

**Cause.** `umount` returns while the daemon still holds the lock on its folder, as it saves its cache.

**Fix.** A new daemon, a user's too, waits up to a minute for a holder that has no mount. Beside one that has, it is refused at once, as before.

**Cost.** None.

**Test.** `test_a_share_of_fstab_can_be_mounted_as_soon_as_it_has_been_unmounted`.

**Wrong guesses.** We first tried an idle host, whose daemon ends too quickly for it.
