# Races of volumes

Each server has a copy of the table of volumes, which it renews by asking one other server every 100 ms. A command that changes the table can return before those copies have followed.

## A `chmod` just after a restore missed a volume

**How it showed.** Once, on an idle machine, `test_an_open_restored_folder_lets_people_into_every_volume_below` got `ESTALE` in a volume two levels below a restored folder that had just been opened.

**Cause.** A `chmod` of a pinned folder goes to the volumes that lie below it in its sequencer's copy of the table. The pin holds the table's last number, by which the sequencer can tell that its copy
is too old. But a restore only gives surviving volumes new folders above, so the table does not grow, and an old copy passed for a new one. The `chmod` returned, and the comparison of ghosts mended that
a second after the copy had followed.

**The mirror image was real.** With 16 silent addresses among that server's `known_servers`, a user inside the volume read a file that was made after `chmod 700` had returned, in 6 runs of 6.

| Option | |
|---|---|
| Ask group 1 for the table at each `chmod` | A later group could no longer change a mode while group 1 is down |
| Let the table grow at each mending | Each takes one of only 256 numbers |
| Store the table's version in the pin | Exact, but it changes a message and a stored row just before a release |
| **The command gives the table to the sequencer of each volume above, before it pins** | Chosen. It waits until that sequencer has it, and offers it to the rest of the group. The test passes 12 of 12 |

Two windows remain, by reading, and the comparison closes both within about a second. A server may miss the offer, and become the sequencer before it has asked anybody.
And a `chmod` *during* the restore, between the pin and the new ghosts, is overwritten by those.

**Both were closed later, with no new format.** A copy that is too old shows itself: a volume's path leads through the folder, and its `above` lacks it. A mending that is under way has the root
there twice. A change of the folder now waits in either case. What is left is a `chmod` between the end of the folder's restore and its pin, which no sequencer knows to be special.
The first window was real: with an old table put back on two groups, a user read a file that was made after `chmod 700` had returned. Now the `chmod` fails with `EBUSY` until the table arrives.
Our first test passed without the fix, since the group below gave the new table away.

## Others of the kind

| Seen | Cause | Now |
|---|---|---|
| Just after `volume create`, `volume list` called the volume half made, in 5 of 25 tries on group 1 | It reads the copies, and only a later group was given the final table | Group 1 is too |
| In 1 of 50 tries a new volume was still at version 8 when `volume create` returned. With a server down it stayed there, and `setfacl` gave `EOPNOTSUPP` | Its sequencer waited to hear from every server's instance of that volume | It goes by the group's own reports, and by the group's stored version |
| By reading: a test that stopped or wiped a server at once, or read its table's file, raced with the first table | `ahead-lab up` returned once the root volume had the groups | It waits until every server has saved them |

**A wrong guess.** We expected the test of spread sequencers to fail by chance, since servers open a new volume up to some tenths of a second apart. Of 36 volumes, 2 went to the server after their seat's, and none further. It takes more than that.

Two tests aimed at a window, by reading. One had a second in which to see a restore's folder and kill it; the restore now stands still. The other could find a move's command ended just after it had read the logs; it now reads them once more.
A third paused a volume's server to hold a move at its freeze, but the new group counts as ready for only 2 s without its source. That failed 2 runs of 6 under stalls, and none of 6 now that the new group's disk is held instead.

To find more of the kind we ran 103 tests of volumes with the table asked for every 600 ms, and again every 3 ms. All passed both times.

**A group could be retired with the only new copy of a volume (drain1).** A single server of group 1 that starts on an old disk holds its volumes back until every group has answered, but `group drain` and `group remove` went by its table meanwhile,
in 12 tries of 12. The server cannot tell that write from the one of `--lost`, which must pass, without a new field. So the commands offer the table to the group, and go on only if most of its servers have nothing to add.
The price is that a dead group needs `--lost` even if it is empty. A cluster needs no such check, since after a new founding it answers no command before it has heard the other groups.

**A move began its copy again for nothing.** Under stalls, the new group once said that the volume had lost changes which its copy had. The source handed out entries that were committed but not yet in its own store,
and at the next question took a copy that was ahead of that store for one of another history. With a single server as the source, one such answer throws the whole copy away. It now hands out only what its store has.
With a pause of 25 ms before each apply, 4 moves of 4 under load failed a check for it before, and none of 4 now.

## A second reading of four fixes

Somebody who wrote none of them read each for what it assumes, and tried that on the real programs.

| Fix | It assumes | Tried | Found |
|---|---|---|---|
| f02b19db, blocks for the office | Whether the office is used is the same when a fetch begins and when it ends | A job and a plain program read 40 MiB at once, and then a third client | One copy crossed the links. A fetch that begins without the office gives it nothing, so a change midway is harmless |
| bdf545e0, the sealed root | Nobody opens it again during the deletion | `mkdir`, `ln -s`, `mkfifo`, `cp -a`, `tar`, `ahead import` and `rsync -a`, as root | All are refused but `rsync -a`, which first gives the root its source's mode. So what root's `rsync` adds in the moment between the last look and the loss of the name is still deleted. That stays |
| 81768a1d, a stalled command | A deletion is fenced as a renaming is | A deletion, with `--destroy` and without, stopped at each connection while another administrator gave it up and root saved a file | No deletion that had been given up removed anything. It leaves the root sealed, as the manual says. By reading, a restore that goes volume by volume keeps no deleted number vacant after the last volume's |
| a7d59be0, the mirror | The source's top has the same `ctime` when the copy's listing shows it | A colleague added a file to it in between | **A loss: the mirror deleted its own source.** A folder with that number and no earlier `ctime` is now kept |

## A second reading of this entry's changes

It was by reading alone, and found each changed test as strict. Two remainders: a cluster also goes by an old table, and can retire a silent group, once its operator has vouched for old disks or ended a founding's wait.
And a mirror now keeps a surplus folder whose number happens to be the source's on another file system, which is the safe error.
