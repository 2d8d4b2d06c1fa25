# A single server left its volumes behind when it became a cluster

Bug: a8
Found by: the review that listed the bugs

**How it showed.** The recipe moved only the root volume. Status called the others served, and every call in them failed.

**Cause.** The recipe, and three things that would have spoilt a better one: whichever server came first founded a volume's
log, even on an empty store; the table kept the old server's address; and what a killed server had only in its log was
dropped.

**Fix.** The recipe moves the whole data folder. A founder takes a single server's logs into its stores. The log of a volume
that is not new is founded only once every member is heard, on the longest store, so after the loss of most disks nobody has
to copy stores by hand either. The table gets the cluster's addresses. A volume that is left behind all the same is called
lost.

**Cost.** None.

**Test.** `test_a_single_server_keeps_its_volumes_when_it_becomes_a_cluster` and
`test_a_single_server_becomes_a_cluster_with_all_its_volumes` in `test_lost_volumes.py`.
