# A failover to an unlisted server took four seconds

Bug: core9
Found by: a tester of the core

**How it showed.** After a machine had been replaced, running clients stalled for 4 s when the new server took over.

**Cause.** A client followed the others' hint only after 3 s, in case it knew that server by another address.

**Fix.** It follows after 0.2 s and three round trips, unless a server that it lists has connected and has yet to answer. A link to a further volume
also starts from the root volume's present sequencer.

**Cost.** None.

**Test.** `test_a_failover_to_a_server_that_has_replaced_another_stalls_clients_for_under_two_seconds` in `tests/system/cluster/test_finding_servers.py`.
