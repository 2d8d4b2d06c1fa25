# One damaged etcd member made two sequencers

Bug: c17
Found by: the review that listed the bugs

**How it showed.** After one flipped bit in a member's file, about 40 saved files vanished or both sound servers
stopped, while `status` said that all was well.

**Cause.** Each member evaluates a transaction against its own file. The damaged one skipped appends, so its revisions
drifted, and a claim through it won an epoch that existed nowhere else. Only a failed checksum in the group's own log
led to a rebuild: not one in a volume's log, not a missing key, and not a revision, which has no checksum.

**Fix.** No epoch is believed, or passed on to peers, until two members have shown it with the same holder; one is
enough only if it is the only member, or the other's answer is plainly damaged. Every log notes damage in one place, and
the member is then asked last. Every 5 s, and after any odd answer, a server reads two other members, its own, and the
two others again; its own must lie in between, or it is rebuilt. A sequencer also gives up when a peer knows a later
epoch than its member does.

**Cost.** A failover takes two more reads of etcd. With one server of three down and another's member damaged in a way
that no checksum shows, no new sequencer is chosen until the first is back.

**Test.** `test_one_flipped_bit_in_one_etcd_member_loses_no_saved_write` in `test_database_copies.py`;
`test_damaged_etcd.py`.
