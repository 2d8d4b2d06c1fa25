# The harness waited for ever for a dead leader of etcd

Found by: CI, once

**How it showed.** `test_a_removal_that_was_broken_off_halfway_is_finished_and_not_undone[True]` ended in `KeyError: '--cert-file'`, after 240 s.

**Cause.** The test kills server 3 and at once asks server 1's member to remove the dead one. If that was etcd's leader, the request is passed on to it
and lost, and etcd waits as long as its caller does. `harness.etcd.call` had no deadline, so it returned only when the lab was taken down, and the
next call found no process. The server's own calls all have deadlines.

**Fix.** A call ends after 5 s, and `remove_member` tries again, as it always did. The test is unchanged.

**Test.** With the sequencer's server killed on purpose, six of six removals hung before, and six of six finish now.

**Wrong guesses.** The error looked like a race with a member that was starting or ending.
