# A gateway's orderly restart repeats changes of names

Bug: gateway4. **Not fixed.**
Found by: a tester of the NFS gateway

**How it showed.** `mkdir` gives `EEXIST` and `rename` gives `ENOENT`, for changes that have been made.

**Cause.** The script cuts the connections first. Changes in hand are made, never answered, and sent again to a server that does not remember them.

**Fix.** None yet. This was written, but could not be run for want of a kernel with NFS, and so was left out: stop the daemon first. It leaves every further
change of names unanswered, and serves the rest until `wchan` shows that the NFS server's threads that had one are idle. Only then cut the connections.

**Other ways.** Stopping the NFS server first would, by reading, have it release its clients' locks one by one, which the notes that fence their holders do not
expect.

**Test.** `test_a_change_of_names_that_meets_an_orderly_restart_succeeds`, an expected failure.
