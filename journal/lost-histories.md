# A server that may have gone back in time serves only what it can prove

Closes historyb7, tops11, uops10, tops9, host9 and host10. What is left of them needs more faults than a group survives, and is proved in
[beyond-a-majority](beyond-a-majority.md).

Each earlier fix had taken silence for consent, with an exception for the case in hand: a birth file for a later group's copied disk, 32 spare numbers for a silent group, one server's
answer for its group's. Each left a narrower remainder. The rule now is that whatever rests on another group's knowledge waits for that group, or for the operator's word.

| What may be lost | Who knows better | What waits |
|---|---|---|
| That a volume has moved away | The group that has it, and group 1 | Every volume but the root, after a founding or any start of a single server |
| The numbers of new volumes and groups | The other groups | `volume create` and `group add`, after any start of a server of group 1. No `vouch` ends that |
| A `chmod` of a folder above a volume | The volume above | That volume's users, after a founding or any start of a single server |
| A revocation | The cluster's folder | All users, after a founding of group 1 |
| A group itself | Nobody | Nothing can, so a group has a random identity, and a server that finds another in the table stops |

Gone: `data/volumes/birth`, the kept numbers in three places, the tools' wait for them to be filled, and the holding back of only those volumes that were on the disk.

## Choices

**Whom a later group waits for.** Every other group is the simplest rule, but with three single servers, one that is dead for a week would then keep each of the others from restarting. A move
is in group 1's table before anything is saved at its end, so the root volume's sequencer is enough, unless group 1 has gone back too. Any server of group 1 is not enough, as it used to be: a follower may have been down.
For the same reason group 1 needs a majority of each other group, since a majority held the new table before they saved anything.

**Who refuses a new number.** The tool could ask every group each time. That would refuse `volume create` whenever any group is down, and a second `group add` until the first new group had been started, both of which work today.
A disk goes back only across a start, so the sequencer refuses only until it has heard every group once since then.

A group that is gone for good would then block new volumes for ever, and `group remove` took only an empty group. `--lost` turns its volumes into lost ones of group 1, where `restore --volume` finds them. It revokes the
group's certificates, so the numbers that only that group knew of can never come back.

**Ghosts.** An earlier attempt held the volume back until the group above had answered, and noted that waiting for the *volume* above would deadlock two groups whose volumes nest both ways. The way out is to start the volume, answer servers,
and turn away only users, and other volumes that ask for them. That also lets `restore` and `volume create` mend a volume whose folders above are lost. The volume below only compares; the one above mends, as it did, within a second. A closed volume cannot be frozen for a move, since its next group
would know of no doubt.

**Revocations.** The wait is a flag in the root volume, which the founding's first entry sets. A file on each founder was tried on paper and dropped: a server that is given an empty disk meanwhile has none, and one that is down during `user list` keeps its own.
A server without a vote admits nobody until it has caught up once, since its store may not show the flag yet.
The earlier objection was that the cluster's folder may be lost with the disks; `ahead user admit` is the operator's word for that, with one server's folder. A single server that becomes a cluster has lost nothing, says so in its store, and does not wait.

**A stranger stops.** It could run on and serve nothing, but it would then have to be kept from merging its table and from clearing its stores. Stopping leaves its disk as it was. A table with no identity accepts anybody, since a server or a tool of an earlier release drops the field when it passes the table on.

**Numbers from before format 8** (host10). The plan was to void those leases. But a client that runs through the upgrade has no way to take a new one, so each of its creations would fail, and old clients are promised to go on. The harm is only that a cache takes the new inode for the old, which it does by
its versions. So an inode that is made under such a lease has its versions raised by 2^48 at the end of its batch. To its maker that looks like a colleague's change, and costs a rollback; restarting the client ends that.
A store that has already been at 8 did not note where the boundary was. A volume's leases name their session only from 8, and the root volume counts each user's only from 8, so a user with more leases than were counted shows that it has such a past. A store that began at 8 is untouched.
Tried by hand, with a store of format 7 that a00d642e had raised to 8, and a client that ran through the upgrade: a job of 130 files, git, SQLite and make over 10 ms gave the same output, with 173 rollbacks
for 16, in 1.9 s for 1.0 (one run, on a busy machine). The plain mount took as long as before.

## What it costs

- A later group's single server no longer restarts while group 1 is down, without `vouch`.
- One more step after a founding, which the recipe already had.
- Each message of a user costs a few atomic loads. A single server's start takes one more round of questions before users are let into its volumes.
- During a rolling upgrade, a volume whose volume above still runs an earlier release is not compared, as before.

## Tests

`test_silent_groups.py`, `test_replicas_of_ancestor_directories.py`, `test_bootstrap_after_lost_disks.py`, `test_every_disk_lost.py` and `UpgradedNumbersTest`. Four tests of a path that is used twice got there by making a volume while a group was silent, which is now refused. They now go by the one way
that is left, a disk and a folder that are both from before that group.

A rolling upgrade from the real programs of a00d642e was run by hand, once each, for three servers, two groups of three, and two single servers in both orders. Volumes nested both ways, and old clients wrote throughout.
No write failed or was lost, a job of an old client was not rolled back afterwards, and `fsck` was clean.

## What a second reading found

- **An unfinished `chmod` closed a volume for 25 s.** A loosened ghost never counted as true, and a change whose client died with the servers stays under way that long. The volume above now names that change
  in its answer, and a ghost that was loosened by the same one is true. One from a change that is over still waits to be mended.
- **A half-made volume made `/health` fail for good.** Its parent folder can be removed, and its ghost then never matches. It stays closed, since it may have a name and users, but no longer counts against its server.
  A group that is founded again with such a volume keeps its file `founder`, and so waits for the others at each start, until that is deleted.
- **A list above an old group's volume** widens nothing, but one that denies a user shuts out all but the owner, and their running jobs get `ESTALE`. It ends within seconds of that group's upgrade. The documents now say so.
- After a lost volume is restored, a client that had used it fails until it is restarted, as in 0.2. The recipe did not say so.

Nothing else showed in rolling upgrades from the programs of a00d642e (two groups of one and of three, in both orders, with old and new clients and jobs), in 12 power cuts during moves, in founding two groups at once,
or in a written-off group that came back.
