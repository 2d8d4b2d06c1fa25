# A FIFO that a user could open at only one end joined nobody

Bug: known15
Found by: a review of the known issues

**How it showed.** On a shared host, with a FIFO of mode 0622, the owner's `open` and a writer's both waited for ever.

**Cause.** Whoever has a FIFO's node can open both ends through `/proc`, so such a user is given a node of their own.

**Fix.** Their `open` gives `EACCES`.

**Cost.** None.

**What remains.** A caller whose system call the daemon cannot read, such as a 32-bit one, still waits.

**Test.** `test_a_fifo_that_others_may_only_write_joins_them_to_its_owner_or_refuses_them`.
