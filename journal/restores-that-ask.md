# A restore goes by ids, and stops when it has none

**The problem.** After the loss of group 1, a restore meets volumes that have survived. Each of its guesses about them had become a known issue, and an operator's trial found that it dropped
quotas and schedules, and put a volume on another group, without a word.

## Which volume is which

| Option | |
|---|---|
| By path | What it did. A renamed volume got a stale twin, and a renamed lost one stayed lost |
| By number (7ce8850e) | Undone: it filled a stranger that had the number with another team's files |
| Always ask | Safe, but it asks in the commonest cases, where the answer is on the disks. An existing test resumes a restore beside such a stranger, unasked |
| **By number where an id proves it, and else ask** | Chosen |

A share never gives a number twice, and each volume stores its share's id. So if any volume in the table has the backup's share id, the table is that share's, and its numbers are the backup's.
That covers lost volumes, which have no id of their own. A volume with the id of the new root was made since. The restore's marker remembers the survivors that it has given the new id.
What remains, such as a backup from before an earlier restore, gets `--same N` or `--other N`, before any change.

A restore also did not end beside a survivor with a third id and new times. It had asked whether the volume had *the backup's* id. Any id but the new root's shows that it has outlived a root.

## The others

| Case | Now | Not chosen |
|---|---|---|
| A survivor's group is silent, so nobody knows whether the folders above it were closed | It stops, unless given `--without-group N`. Half-made volumes are asked too | Closing those folders to all but root: one is the share's root |
| A name in the new, empty root barred its restore | A root that nothing has changed, beside volumes that had names, is lost. `volume list` says so, and `restore` and `volume create` refuse | Restoring into a root that has names: it is pinned by then, and a restore sets its mode twice |
| Quotas and schedules | In the backup's first piece, which an earlier release skips | |
| Every disk was lost, and group 2's emptied servers were up | The group is entered in the table again, from the cluster's folder | A warning alone: `group add` refuses to reuse its number |

**Order matters for settings.** A volume may be over its quota, so that is set after its files, and after the names of volumes within it. A schedule takes a snapshot at once, and `backup` refuses one that shows
the restore's marker, so the root's comes last of all. Only what is absent is set, so a second run changes nothing.

## Found afterwards, from the operator's guide

| Case | What happened | Now |
|---|---|---|
| `chip` was renamed to `old`, and `next` to `chip`, which was then lost | `--volume chip` took that for the old name of a volume in use, filled the lost one with the retired one's files, and exited with 0 | It is no request for a copy if another of the backup's volumes has the name |
| The backup lacks a volume that has survived, and holds one within it | A folder stood in for the survivor, and the inner volume pinned it. The survivor's files had no path, and `volume create` could give it none | The survivor gets its name first. If it is lost or down, the inner one waits for the next run |
| The backup lacks the volume with the highest number | The next new volume got that number, which a shared host's credentials may name | The backup counts it as retired. `--volume` from an older backup still takes it |

The last two lie where backups with a group down meet restores beside survivors. Each had been tested alone.

**What is left.** A user who writes to the new root through a mount still bars its restore, until that is moved away.
