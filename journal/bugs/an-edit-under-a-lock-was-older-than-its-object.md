# An edit under a lock was older than its object

Bug: vfs2
Found by: a tester of file calls

**How it showed.** A build and then an edit took one `flock` on the share. The edit got the older time, and `make` kept the stale object.

**Cause.** [A flag or a lock on the share carried no order](a-flag-or-lock-on-the-share-carried-no-order.md): here neither
`Antecedents::stamp` nor `Process::heard`.

**Fix.** The same one.

**Cost.** The edit waits until the kernel has stamped a local object.

**Test.** `test_an_edit_under_a_lock_is_newer_than_what_was_built_under_it_before`.
