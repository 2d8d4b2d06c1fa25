# `ahead status` denied a mount that is reached through a symlink

Bug: setup8
Found by: a tester of the operator's tools

**How it showed.** Where the home folder is a symlink, `ahead status ~/share` says that the path "is not on an AheadFS mount" and exits with 1, as in
an outage. It is the very path that the daemon logs as its mount.

**Cause.** Read. `choose_mount` in `src/tools/admin/client_commands.cc` resolves the path only by its text, so as not to touch the mount. `ahead top`
shares it.

**Fix.** Symlinks are followed one at a time until the path comes to a mount of ours, which is still never touched, since it may hang.

**Cost.** None.

**Test.** `test_status_finds_the_mount_in_a_home_that_is_a_symlink` in `tests/system/operating/test_clients_paths.py`.
