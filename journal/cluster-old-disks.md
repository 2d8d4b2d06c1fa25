# A server that comes back having forgotten

**The problem.** The design's experiment: an etcd member restarted on an empty or old disk voted, and 5 of 10
acknowledged entries were lost. To etcd an old copy looks like a member that lags. Yet after a power cut every server
comes back at once, and there is no working majority to ask.

## Options

| Option | Why not |
|---|---|
| Always rejoin as a new member | Needs a working majority of the others, so nothing recovers from a crash of two. |
| Resume only when every server answers | One machine that stays down after a power cut stops the share. At first only a setting; see below. |
| Peers count each server's starts | Misses a copy taken while the server ran. |
| Peers remember a mark that rises as the log grows | Misses the case where the only witness was down while it mattered. |
| A file that names its own inode and birth time | Misses a snapshot of the device. |

First chosen: the last two together, since each covers most of the other's gap, and any two such disks of three could
resume. That was wrong. It left a known way to lose saved writes: a device rolled back to a moment after the only
witness went down, after which just those two restart. Their disks are then, bit for bit, what they would be had all
three lost power at that moment, so no check can close it. Now the cluster waits for every server (`wait_for_all`), and
going on without one takes the operator's word.

Two further ideas turned out to be unsound:

- *Every server answers and none accuses, so all may resume.* Marks are up to a second stale. A disk that forgot only
  its last second, and a server that lagged, could elect a leader before the one with the writes stood. So each server
  reads where its member's write-ahead log ends (etcd tells that only once it has a majority), and only a bare majority
  resumes, the longest log first. Raft's own rule for votes does the rest. The price is that we read one of etcd's file
  formats.
- *A sequencer that stayed up while two were killed holds everything, so one of them may join it.* It holds everything
  of its own epoch. But to it, two dead peers look the same as two that cut it off, chose another sequencer and saved
  more. Refused connections are no proof, since firewalls and proxies refuse too. So this case waits as well.

Where the others do work, a returning server first has them commit an empty write without it. After that nothing rests
on what it once acknowledged, whatever its disk.

## A second try at "kill two, restart one"

Users expect that to bring service back. It cannot be had from what the two servers know. Let 3 stay up, and compare:

1. At some moment 1 and 2 are killed. Later 1 starts.
2. At that moment 3 is cut off, and 1's device is snapshotted. 1 and 2 save more, and die. 1 is rolled back, and starts.

3 has seen the same bytes in both, and 1 has the same disk, so any rule that serves in the first loses writes in the
second. A rule needs evidence from somewhere else. Each of these was worked out on paper, and none was built:

| Evidence | Why not |
|---|---|
| A mark in `/dev/shm`, which no rollback of the disk touches | We are not in the path of etcd's acknowledgements, so the mark is always a moment old. It makes the loss rare, not impossible. |
| Proof that the file system has stayed mounted | Mount ids are reused before Linux 6.8 and change with each systemd sandbox, and ZFS rolls back while mounted. |
| A process that outlives the server, reads where its member's log ends, and tells one peer | Exact, and sound unless the operator later vouches while that peer is cut off. But it covers only a killed process, not a crashed machine, and puts a third process with keys on each server. |
| Take the vote from a server that has long been silent | Sound, and it covers the likeliest case: one machine is dead for days and another reboots. But the two that remain are then both needed, so a lost disk is fatal where the third's return would have mended it. `ahead cluster remove` leaves that choice to the operator. |

## Vouching from the operator's machine

At first the operator's word was only a file, `data/vouch`. In a trial of a power cut that killed one server, that meant a login on each of the other two, and nothing said what was being risked.
`ahead cluster vouch` now sends the word to the peer port. These choices were made on paper:

| Choice | Why |
|---|---|
| Only a server that asks for the word takes it | It asks when it waits for a silent server and nothing speaks against its own disk. So the command cannot override a sign of an old disk. That still takes the file, and a restart |
| The word is kept in memory, and dropped when the server's admission ends | A word that outlasted this start could vouch for a disk that is rolled back later |
| Without `--disks-are-current` it only says which disks are meant, and fails | A wrong word can lose saved writes, and no server can check it |
| It returns once the group has a sequencer | The operator wants to know that the share is back, and not that a message arrived |

`test_vouching.py` cuts the power twice, to show that the word counts for one start. No recorded history uses the command.

## What was seen

- `test_a_server_that_has_forgotten_stays_out_while_another_is_down` builds the fatal case for an empty disk, a copy and
  a rolled-back device. The server stays out, also after a restart, and nothing is lost once the third returns.
- `test_a_rollback_that_nobody_can_see_loses_nothing` builds the case that shows neither sign, with the third server
  down or paused.
- The runs below were made under the first rule, with `wait_for_all` off.
- 468 random overlapping faults on one machine (kill, pause, cut one way or both, killed member, wipe, restore of a live
  copy, all killed; at most one disk forgotten at a time), under two writers: no error, all 12,955 saved files there,
  once.
- On separate machines a wiped server copied a store of 3.9 GB and voted again after 19 s, with a peak of 50 MB of
  memory. Writers saw no gap over 0.25 s.
- A new learner often answered only after 5.6 s instead of 0.2. We guessed that it lost its first proposal. Its log
  showed otherwise: a member proposes its own address and serves nobody until it has *applied* that entry, and once the
  leader has compacted its log, the entry comes back inside a snapshot, which wakes no waiter. It is now restarted as
  soon as the snapshot is in place. From `start` to its vote, under two writers on a busy machine: 8 of 22 rejoins took
  6.1 to 6.5 s before; afterwards 1 of 72 took over 4.4 s (5.9, when all took 3 or 4), and the median was 1.5.

## Power loss

On separate machines, with writes that had not been synced really dropped, while a client kept writing and recorded each
acknowledgement. A new client then checked every file's checksum and every append.

| Servers | Power cuts | Acknowledged | Lost or doubled | Errors |
|---|---|---|---|---|
| Three, all at once; after three of the cuts only two came back | 10 | 14,209 | 0 | 0 |
| One | 4 | 13,426 | 0 | 0 |
| One, with `fsync` made to do nothing, as a control | 4 | | the whole share | |

The power was off for 2 s, and the longest gap at a client 60 ms away was 3.5 s.

## Repair

The first version answered any damage by copying a peer's whole store. That is absurd for one bit in a large store, and
three stores with one different bad chunk each would copy each other for ever. A chunk is now fetched by its hash and
written over the bad one; `test_a_flipped_bit_in_every_store_is_mended_and_never_served` is that case. Damage to
RocksDB's tables still costs a full copy.
