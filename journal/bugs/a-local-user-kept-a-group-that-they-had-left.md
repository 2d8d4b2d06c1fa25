# A shared host's local user kept a group that they had left

Bug: rights8
Found by: a tester of rights

**How it showed.** With `--local-users`, a user read a group's new files after leaving it, until the daemon was restarted.

**Cause.** The host signed their groups into a proxy certificate once.

**Fix.** Such a host looks each account up every second. On a change it signs a new proxy and ends that user's connections, and the client then does
what it does when the directory changes. A user whose account is removed keeps no group.

**Cost.** A thread for each user of a host with `--local-users`.

**Test.** `test_a_local_user_of_a_shared_host_loses_a_group_that_they_have_left`.

**What remains.** A uid that never had an account on the host keeps the groups of its first process. Nothing says what else they should be.
