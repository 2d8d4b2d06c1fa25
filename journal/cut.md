# A cut: one moment across volumes

**The problem.** A backup took each volume's snapshot in turn. A job that wrote number N to `data` and then to `index` came back from a restore with its index ahead of its data.
A standby site needs the same thing once a second: a point in every volume's log such that together they are a state that the share had.
[Inside volumes](../docs/internals/volumes.md#cuts) says what was built. Unless a figure is given, the options were weighed on paper and not built.

## What orders the volumes

| Option | For | Against |
|---|---|---|
| Cut at a time of day | No pause | It is true only if the clocks agree, and they [cannot be made to](cannot-fix/serverb4.md) |
| Clients carry a marker from volume to volume | No pause | It misses every order that goes round the client: a telephone call, a batch system, a second machine |
| Hold answers, and not writes | Writes go on | Followers serve reads and the change stream from their own stores, so a write is known before its answer |
| Hold entries in front of the log, as for read leases | Guesses are still judged | A snapshot is a row, so it must be written before one knows whether all have paused. A batch that spans volumes would also rest until the next tick, up to 100 ms |
| Pause, and drain the log | Each volume's saved state is then the cut, at one instant | The pause lasts a commit, or seconds behind a lease or 64 MiB of backlog |
| **Stop judging, and do not drain** | The pause is a round trip within the site | The cut has writes that were judged but not yet saved at its moment. A power cut can leave those too |

## Why it is exact

Let T be a moment after the last word that a sequencer has paused, and before the first release is sent. A volume is in the cut only if

1. its word came before T,
2. at its release, after T, the same sequencer had written nothing since its pause,
3. that sequencer's last entry was then saved, and
4. its log confirmed, after the release had come, that no successor had begun to lead.

By 1 and 2 its point has just what that sequencer and its predecessors had judged before T. By 4 nobody else had judged anything for that volume by T. A move needs a freeze, which ends the sequencer or comes from a successor,
so 2 or 4 fails. Now let the cut have W2, and let W1 have been saved before W2 was judged, in any volume of the cut. Then W1 was judged before T, so the cut has it. Every way for one write to depend on another
goes through its being saved: an answer, a read, the change stream, and a sequencer's word to another volume all wait for that.

No step mentions a clock. A pause that has run out is still good if nothing was written, and one that is on is worthless if something was. So the code that stops the sequencer's thread decides only how often a cut succeeds.

**Any subset of a cut is a cut.** We first planned a third round, to publish the snapshots once every volume had confirmed, and a stored mark for those that were not yet confirmed. But a snapshot is taken only where 2 holds,
and is saved only where 4 does. So there are no void snapshots, only missing ones, and nothing new is stored. The round's id goes in the snapshot's `token`, which was there already: two snapshots with one token are of one moment.

## Who takes it

The command could have sent the three rounds itself. But it may run in a branch office, and every writer would then wait for that round trip, or for 500 ms when it is suspended. So it asks any one server.
Schedules were first meant to be driven from beside the root volume's sequencer. Then no group would have had a cut while group 1 was down. Now whichever server first sees a snapshot fall due takes all that are due.
Two that meet get `EBUSY`, release, and wait for a random time.

A backup with read-only credentials cannot take a snapshot, and that stays so. It reads the schedules' snapshots, which now share a moment, and says when they do not.

## What it costs

Three messages to each server, whatever the number of volumes; the unit test counts them. Each volume costs its server two wake-ups of its sequencer, and one confirmation of its epoch, as any read does.
That confirmation goes to the volume's peers, so this part does grow with the volumes. It comes after the pause, and all run at once. To share it among a server's volumes, `LeadershipCheck` would have to ask about all their epochs in one report.

Measured on six servers in two groups, all on four cores of a machine that was busy compiling, with no writers, 20 cuts each, and each taking a snapshot:

| Volumes | From the first pause sent to the last heard, median; worst | Until every snapshot is saved and confirmed |
|---|---|---|
| 4 | 0.9 ms; 3.5 | 14 ms; 21 |
| 32 | 4.7 ms; 11.5 | 139 ms; 386 |

All 40 succeeded at the first attempt. The last column is mostly each volume's own commit of its snapshot. A cut without snapshots, as a standby would take, was not measured, nor was one under heavy writing.

## Does the test notice?

We broke each of conditions 1, 2 and 4 in turn. The first seeded test noticed only two of the three. Its sequencers were always writing, so a deposed one always had an unsaved entry, and 3 stood in for 4.
It now has idle ones. The seeds then no longer met a server that pauses just too late, so that has a test of its own.

## What is left

- A server that is suspended just as a command's request reaches it takes that cut when it wakes. It cannot replace a later attempt's snapshots, but it can take them again once they have been deleted. A backup's then stay for a week.
- A backup needs group 1, for the table and the revocations. The cut itself does not.
