# A client never learnt of replaced servers

Bug: rescue7
Found by: a tester of the operator's tools

**How it showed.** The client ran throughout, and gave EIO after `patience`. The output of `cluster add` says to add a server to the clients' lists,
but the manual says that they find it when it leads.

**Cause.** From its log: the client dials only the servers in its list, so none is left to name the sequencer.

**Fix.** None yet: it is open.

**Test.** `test_a_client_outlasts_one_failure_after_two_machines_have_been_replaced` in `test_clients_of_replaced_servers.py`.
It showed the bug in only 6 of 20 runs under load, so it may pass by chance.
