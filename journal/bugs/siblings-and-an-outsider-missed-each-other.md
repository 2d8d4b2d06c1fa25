# Two siblings and an outsider missed each other's local changes

Bug: vfs3
Found by: a tester of file calls

**How it showed.** One process removed a local file and set a flag on the share; its sibling then missed a file that an outsider had made
before missing the removal.

**Cause.** [A flag or a lock on the share carried no order](a-flag-or-lock-on-the-share-carried-no-order.md): here neither `local` nor
`undated`, so the look got no check.

**Fix.** The same one.

**Cost.** That check.

**Test.** `test_a_look_at_local_disk_keeps_its_order_with_a_siblings_local_change`.
