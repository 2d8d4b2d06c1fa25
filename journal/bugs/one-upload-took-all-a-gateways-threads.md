# One upload to a group that is down took all of a gateway's threads

Bug: gateway6
Found by: a tester of the NFS gateway

**How it showed.** While one user saved 100 MB in a volume whose group was down, another's `cat` in a healthy volume got no answer.

**Cause.** Each of the NFS server's 64 threads took a piece, and waited with it.

**Fix.** Such a thread is told to have its client try later, now also when it opens a file or asks for free space.
A change of names or attributes, or a lock, still keeps its one thread, so 64 programs that wait in those would take them all.

**Cost.** NFS machines poll during such an outage.

**Test.** `test_a_group_that_is_down_holds_up_nobody_in_another`, and `test_a_df_takes_no_thread_of_the_nfs_server_while_only_its_volume_is_down`.

**Wrong guesses.** The first fix covered writes, and was tried only with a stand-in. The real server opens the file first: one thread waited there, and 63 for that one.
