# B16: a server that is resumed from a snapshot of its memory forgets a saved change

**The case.** Of three servers, 1 and 2 save a change while 3 is cut off. Server 1 is then put back to a snapshot of its machine's memory and disk from before that change, and server 2 dies.
Servers 1 and 3 go on without the change.

**The test.** `test_a_change_lasts_if_one_server_that_had_it_is_resumed_from_a_snapshot_of_its_memory_and_the_other_dies`, in `test_unseen_rollbacks_of_disks.py`, is expected to fail.

## Proof

Take two runs that are the same up to the snapshot.

- **A** is the case above.
- In **B** nothing is saved. Server 1's machine is paused at that moment, for as long, server 3 is cut off as in A, and server 2 dies.

Afterwards servers 1 and 3 have the same memory and disks in both, and get the same messages. So they do the same in both. In B two sound servers are in touch, and the
cluster serves. So it serves in A, where neither has the change. To wait in A is to wait in B.

That is a price, and no promise forbids it: in B two of the three were away at once, and after a power cut such a cluster does wait for all. But it would then stop, until somebody vouched,
whenever a stall of one server had overlapped the absence of another that stays dead. And etcd's member would have to be kept from voting until our server had noticed the stall.

## What was tried against it

| Idea | Why it is no cure |
|---|---|
| Treat a jump of the clock like a restart, after which every server must be back | B has the same jump. A majority would stop whenever one of them had been paused while the third was dead. A guest's clocks may also resume where they stood, and then only a peer's clock shows the jump |
| Have server 3 wait, since it has been out of touch with both | So it has in B, and after any partition that heals with one server dead |
| Ask the clients | The only one that knows may be off. One that returns does fail, rather than show the older state |
| The hypervisor's generation id | It tells A from B only if the hypervisor offers it and changes it. That would make the loss rarer on such machines. But etcd's member resumes with the machine, and may vote before our server has read the id. Not built |
| Have every server acknowledge each change | Then one dead server stops all writes |
| Five servers | We had taken this for a way round. It is not: the forgetful server and the two that missed the change are a majority, and can elect a leader while the two that have it are cut off |

## The way round

Never resume a server from a snapshot of its memory. Take snapshots of disks only, or discard the memory and boot. A server that starts waits for all the others unless they work without it, so
the one that has the change is heard, or the operator is asked. `test_a_server_that_is_booted_from_the_snapshots_disk_waits_for_the_one_that_has_the_change` shows that. It needs `wait_for_all`, which is the default.
