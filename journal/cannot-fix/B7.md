# A client whose clock stands still can read a stale file

**What happens.** A client reads its cache without asking until its read lease ends, by its own clock. If that clock stands still, or loses over a tenth,
while the client is cut off, the servers take the lease for over and save a colleague's write. The client then reads the old bytes, until its clock has run the term out.

**Expected failure.** `test_one_that_trusts_its_clock_reads_nothing_stale_either` in `tests/system/cache/test_paused_machines.py`.

**The way round.** `clock_keeps_running = false` in `client.toml`. The client then takes no leases, and each look costs a round trip.
That is the default in a virtual machine, which is where clocks do stand still.

**Proof.** Suppose that a client ever answers a read with no message to the servers after the read began. Take a run in which it does, and nobody writes.
Make a second run from it: just before the read, the machine is frozen with all its clocks, and its link is cut. A colleague writes the file. The machine thaws.

- If that write is saved meanwhile, the client has had the same messages and the same readings of every clock as in the first run. So it gives the same answer, which is now stale.
- If it is not saved until the client has been heard from, one closed laptop stops every writer of what it has read, for good.

So this is a price, and the choice is among a round trip for every read, writers who wait without bound, and an assumption about the clock. A second clock is no way out, since a hypervisor
stops them all, and a signal on waking is a reading that the hypervisor need not give. The first choice is the setting above. It is not the default on real machines, whose
clocks are off by a ten-thousandth and count the time for which they sleep, because it makes a command that only reads take 67 ms in place of 1.2 over a 60 ms link
([read leases](../read-leases.md)).
