# Stores that a quota refused counted as told

Bug: keep10
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** On the plain mount, a quota refused the stores to a mapping. `rename` of the open file succeeded all the same, and put zeros in the place of
the old version. `link`, a folder's `rename`, an unlock and a second `fsync` succeeded too. `gcc -fuse-ld=lld` ended with 0, and left a program that was wrong
beyond its first MiB. So did mold, which was not looked into. Release 0.3.0 has it too.

**Cause.** From reading: `OpenInode::may_lack_room()` (`client/fuse/open_inode_quotas.cc`) excepts a mapping's pages only from its test for a full disk. Near a
quota they are awaited, so `on_verdict()` takes their writer for told, and counts no loss. Only the kernel's error is left, which is given once.

**Fix.** A mapping's page never waits for its verdict, so its refusal always counts as a loss. The same had been done for full disks alone.

**Cost.** None.

**Test.** `test_a_call_that_saves_stores_fails_if_a_quota_refuses_them`.

**Wrong guesses.** I first thought that `rename` did not save the stores.
