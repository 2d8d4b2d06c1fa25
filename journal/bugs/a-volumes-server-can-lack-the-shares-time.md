# A volume's server could lack the share's time

Bug: serverb4 (what o9 left)
Found by: a tester of the fix for o9

**How it showed.** `make` would skip an edit in two cases. A server whose clock was ten minutes ahead started while the
root volume was down, and gave an object a time by that clock. And the root volume's clock stepped forward, a client
heard of it before another volume's server did, and that server set the time of an edit back.

**Cause.** Other volumes learn the time by asking the root volume's sequencer ten times a second.

**Fix.** Clients know the time in both cases, but one user's word must not set everybody's. So a `Hello` says how far the share's time
is from that server's clock, and a server that has never been told the time uses that for this client's messages alone. And a batch with
a time in the future waits until the root volume has answered a question that was asked after it arrived, or has been silent for two seconds.

The client itself could also lag. An object was restamped by the new clock before the next ping had told of it, and a job asked its daemon
only now and then. So the root volume's verdicts now carry the time, and jobs read the offset in the daemon's shared memory. An edit by a
machine that has not heard of the step is restamped if its volume's server has, which takes 0.1 s.

**Still open.** If neither has heard, the edit keeps the old time. Only the root volume knows of the step, so every write to another volume would
have to ask it, and fail while it is down.

Spreading a forward step over time was weighed, and not built. At a twentieth of a second each second, a step of ten minutes leaves all times wrong for over three hours.
A server that is cut off from the root volume still falls behind, by 3 s a minute, and a failover to a server whose clock has stepped brings the whole step at once.
What is left to try is the other order: the root volume uses a step only once every volume's sequencer has taken it, which needs a new message.

Waiting for the root volume at the start would keep every group from starting while the first is down. Keeping the
offset on disk is wrong when a reboot has changed the clock, which is when it matters.

**Cost.** Added fields in `Hello` and `Judgement`. A server reads each batch for a volume other than the root once more. A client whose clock is ahead
of the share's gets ten batches a second there.

**Test.** `test_a_server_that_starts_while_the_root_volume_is_down_hides_no_edit` and `test_a_step_of_the_root_volumes_clock_hides_no_edit`
in `tests/system/cache/test_leases_and_order.py`. The test after them is the expected failure.
