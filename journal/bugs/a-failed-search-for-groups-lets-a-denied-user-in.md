# A failed search for groups lets a denied user in

Bug: seat2
Found by: a tester of shared hosts and rights

**How it showed.** Alice and her groups are in LDAP. A proxy before `slapd` hung up at searches for her groups, and passed those for her account.
Within seconds she read a file whose list denies her group, and was refused one that her group may read. That lasted as long as the fault. A busy
directory that times out on the dearer search should do the same.

**Cause.** `getgrouplist` reports no failure, and `look_up_account` (`wire/trust/identity.cc`) takes a good `getpwuid_r` on each side of
it for proof that the directory was up.

**Fix.** The servers also call `initgroups_dyn` of each NSS module that knows the user (`server/frontend/whole_account.cc`), which does return a status. A failure
counts as an outage of the directory. The groups that it gives are added, since the search may have failed only for `getgrouplist`, or `nscd` may remember that it did. They are
not where `nsswitch.conf` has an `initgroups` line or an action before that source, by which an operator may mean to leave it out.

**What was weighed.** To check only the groups that have gone, by `getgrgid_r`, does nothing for a first look-up, and SSSD can be told to list no members. To heed every module's
failure would refuse everybody on the many machines that name `sss` without running it.

**Cost.** Two more searches of the directory for each user and refresh. Only `nslcd` was tried.

**Test.** `test_nobody_gains_access_while_searches_for_groups_fail`.
