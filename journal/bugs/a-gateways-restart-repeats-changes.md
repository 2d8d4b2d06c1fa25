# A gateway's orderly restart repeats changes of names

Bug: gateway4
Found by: a tester of the NFS gateway

**How it showed.** `mkdir` gives `EEXIST` and `rename` gives `ENOENT`, for changes that have been made.

**Cause.** The script cuts the connections first. Changes in hand are made, never answered, and sent again to a server that does not remember them.

**Fix.** The script stops the NFS server first, whose threads each answer before they end. That server then lets go of its clients' locks and files, which would end
the notes that fence their holders. So the script leaves a mark, and the daemon keeps those notes.

**Cost.** In an outage the stop takes about 10 s longer, and then cuts the connections as before. A change can still be repeated then, or after a crash.

**Test.** `test_a_change_of_names_that_meets_an_orderly_restart_succeeds`.
