# A client never learnt of replaced servers

Bug: rescue7
Found by: a tester of the operator's tools

**How it showed.** The client ran throughout, and gave EIO after `patience`. The output of `cluster add` says to add a server to the clients' lists,
but the manual says that they find it when it leads.

**Cause.** From its log: the client dials only the servers in its list, so none is left to name the sequencer.

**Fix.** The sequencer's `Pong` names the servers that it hears. The client dials them once it has been without a sequencer for a second, and not sooner, since its own list
may have the same machines under other names. The daemon saves them with the list that it was configured with, and ignores them once that has been edited: an operator who points
a client at a restored cluster must not have it find the old one.

**Test.** `test_a_client_outlasts_one_failure_after_two_machines_have_been_replaced` in `test_clients_of_replaced_servers.py`. It also restarts the daemon.
