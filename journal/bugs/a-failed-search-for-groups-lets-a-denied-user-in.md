# A failed search for groups lets a denied user in

Bug: seat2
Found by: a tester of shared hosts and rights

**How it showed.** Alice and her groups are in LDAP. A proxy before `slapd` hung up at searches for her groups, and passed those for her account.
Within seconds she read a file whose list denies her group, and was refused one that her group may read. That lasted as long as the fault. A busy
directory that times out on the dearer search should do the same.

**Cause.** By the code: `getgrouplist` reports no failure, and `look_up_account` (`wire/trust/identity.cc`) takes a good `getpwuid_r` on each side of
it for proof that the directory was up.

**Fix.** None yet. When a refresh finds a group gone, believe that only once `getgrgid_r` shows the group without the user, or that it is gone. That
leaves a first look-up; for it, call the NSS modules' `initgroups_dyn`, which does return a status.

**Test.** `test_nobody_gains_access_while_searches_for_groups_fail`, an expected failure.
