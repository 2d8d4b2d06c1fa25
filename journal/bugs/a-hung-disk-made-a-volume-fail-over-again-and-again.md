# A hung disk made a volume fail over every 30 s

Bug: tcore6
Found by: a tester of the servers under faults

**How it showed.** While the disk of a volume's usual sequencer hung, a dead client's locks never lapsed, since each new sequencer begins
their leases afresh.

**Cause.** The stand-in took that server to be back, since it voted and applied entries, and resigned. It was then chosen again.

**Fix.** A server is back only while the probes of its disk keep finishing. And a stand-in that is chosen again at once waits twice as long
each time, whatever the reason was.

**Cost.** After such a failure a volume can take up to an hour to return to its usual sequencer.

**Test.** `test_a_dead_clients_lock_lapses_while_the_volumes_usual_sequencer_has_a_hung_disk` in `test_hung_disks.py`.
