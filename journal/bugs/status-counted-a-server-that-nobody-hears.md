# `cluster status` counted a server that was cut off one way as a spare

Bug: uops9
Found by: a tester of the operator's tools

**How it showed.** For about 10 s after a follower had been cut off in one direction, the status said "1 more may fail". An operator who then restarted the next server stopped the share.

**Cause.** It went by the server's own word that it votes and keeps up, which stays true while its etcd member still hears a leader.

**Fix.** A spare must also be getting answers from the sequencer. So the status is right once `failure_timeout` has passed, as for any other failure.

**Cost.** Just after an election the status may wait up to a second for the followers to hear of it.

**Test.** `test_a_server_that_is_cut_off_one_way_is_no_spare`.
