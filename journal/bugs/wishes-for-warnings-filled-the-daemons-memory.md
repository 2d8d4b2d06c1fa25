# Wishes for warnings filled a shared daemon's memory

Bug: none listed
Found by: a reading of each message that is new since 0.2.0

**How it showed.** While the link was cut, one user's jobs kept changing what they wished to be warned of, and the daemon grew by 868 MiB.

**Cause.** A job's message is charged until it is answered. This one has no answer, and each went into the connection's queue.

**Fix.** A link drops such a wish while 64 MiB are queued. Warnings decide no verdict.

**Cost.** A job whose wish is dropped may be rolled back more often. The cap is for each volume's link.

**Test.** `test_many_sockets_of_one_user_share_one_budget[wishes]`.

**What did not work.** The first test passed, since its names were mostly spaces, and the queue holds compressed messages.

**Elsewhere.** `OutdatedInodes` for one inode was charged less than it costs, though no test could show harm. Each `Mark` is passed on once, and
`FenceStream` is charged.
