# A step of the root volume's clock can hide an edit in another volume

**What happens.** The share's time is that of the root volume's sequencer. When that clock steps forward, an object in the root volume gets the new time.
An edit of its source in another volume, made later, gets the old time if neither that volume nor the editor has heard of the step. `make` then skips it.
They hear within 0.1 s, or when the root volume can be reached again.

**Expected failure.** `test_a_step_of_the_clock_that_neither_an_editor_nor_its_volume_has_heard_of_hides_no_edit` in `tests/system/cache/test_leases_and_order.py`.

**The way round.** Let the clocks of group 1's servers only slew while they serve, as chrony does by default after its first three updates. A step while they are stopped, as at boot, counts too, and so does a
failover to a server whose clock is ahead. After any of these,
`touch` what was edited in other volumes until every group was reachable again. Sources and objects in one volume are never affected.

**Proof.** Take volumes R and V on groups that cannot reach each other, each with a client of its own. P75 says that both go on taking writes.
R's servers are restarted, and find their clocks ten minutes past the last time that they logged. There are two runs that nobody on R's side can tell apart:

1. They were off for ten minutes. V's clock has gone on too.
2. They were off for a second, and their clocks stepped. V's clock is ten minutes behind theirs.

R now gives a write a time, the same in both runs. Somebody tells V's client by telephone, who then writes in V, and V has heard nothing of R's write.
For V's write to be the newer in run 2, R's time must be within seconds of the last that it logged. But in run 1 V has just saved a write with a time ten minutes
later than that, and R's write, which came after it, is then the older. So any rule hides an edit in one of the two runs, unless R refuses writes until it has heard from V.

**What would narrow it, and was not built.** A step under a running sequencer can be seen, as a jump of the time of day against the steady clock. It could be put off until
every volume is paused for a [cut](../cut.md), and taken by all at the release. That would end the 0.1 s while all is well. It leaves the run above, a failover to a server whose clock
has stepped, and a volume whose release is lost. And one group that is down would keep the whole share's time wrong, though the operator has set it right.
[Spreading the step over time](../bugs/a-volumes-server-can-lack-the-shares-time.md) leaves the same cases.
