# Nothing could end a single server's wait for a group that was down

Bug: tcore4 (what the fix for historyb7 cost)
Found by: a tester of the servers under faults

**How it showed.** Group 1's single server restarted while another group was down, and served only the root volume until that group was
back.

**Cause.** It cannot tell its latest disk from a device that has been rolled back to before a move, and serving that would lose data. A mark
of a clean stop would be rolled back with the rest.

**Fix.** The wait stays, since lost data is worse. As in a cluster, the operator can now end it with `data/vouch`, and the log says so.

**Cost.** Until then it is a breach of P75.

**Test.** `test_a_single_server_serves_its_volumes_on_the_operators_word_while_another_group_is_down` in `test_bootstrap_after_lost_disks.py`.
