# Leases without cliffs

**The problem.** A read that no lease covers costs a round trip, so each limit of the leases was a cliff. At 60 ms, a walk fell to 15 files a second
once the table of 262,144 inodes was full. So did one of a directory with over 20,000 names, of hard-linked files such as a conda environment's, and of the files that a colleague's running job had just made.

## A full table

| Option | Verdict |
|---|---|
| A larger table | It moves the cliff, and every job maps it |
| Give everything back and begin again | A build beside the walk loses its leases too |
| Give back the least recently used directories, until half is free | Built. Readers already stamp each directory on a path |

Giving back alone did not do. Leases were asked for ahead in the order of the cache's index, which a large tree outgrows: they were given back before the program reached them.
So [`WalkOrder`](../src/client/daemon/walk_order.h) picks among the three orders that tools use, by what has just been used. A program that is served in time misses nothing, so nothing prompted the next round. It is now asked for when the program reaches the first directory of the last.

## Files that a directory's lease left out

A lease is still of a directory, and a change to any file in it recalls it. Only the set of versions that the client fetches is new.

- **Wide directories.** The client names the files that it wants: 8, then 64, and so on. One `stat` there must not cost the servers a scan of a million rows.
- **A running job's files** are private to it, which spares that job new times. To lease them all would end that for a whole build, at one look by a colleague. So only the files that are asked for cease to be private.
  At first a miss asked for 8 neighbours at once, and that [rolled back bystanders](bugs/a-colleagues-lease-took-a-private-mark.md).
- **Several names.** The sequencer knows every directory that has a name for a file, and now recalls them all. A writer withholds only the leases of the directories that its change names. So a `remove` or `rename` recalls the writer's own lease on the others.
  A file with names in over 256 directories stays unleased, since each change to it would recall them all.

Both need format version 13, because an older sequencer would not recall.

## A directory that a colleague keeps changing

It was never leased, so `ls -l` of 1,000 files took a round trip for each: a minute. Each `stat` begins after the last has returned, so no batch of guesses can serve them all. Only a lease can.

| Option | Verdict |
|---|---|
| A lease for each file and name | Not built. A recall would have to name files, and the sequencer to keep a record for each |
| Grant the lease anyway | Its recall is right behind it, and the versions take a further round trip |
| **Grant it now and then, and let the client answer the recall late** | Built. To the sequencer that is a slow link, so the argument for leases is unchanged, provided that no later renewal overtakes the recall. `simulate-servers` ends turns at random times |

With a colleague who appends to a file or makes one every 50 ms, that `ls -l` took 1.0 to 2.9 s in six runs, at 60 ms on a busy machine. The colleague's slowest change took 0.37 and 0.49 s.
A directory of under 16 files gets no turn, and one of many thousands needs several.

## Figures

Two runs of `bench/main.py --servers 1 mount-trees`, at 60 ms, on four cores of a machine whose load was over 100. The cliff was 67 ms a file, or 1,300 s for 20,000.

| Work | Seconds |
|---|---|
| `find` over 400,000 files: the slowest 20,000 | 3.02, 2.97 |
| The same in a second walk | 2.45, 1.33 |
| One directory of 60,000 files | 5.1, 4.5 |
| 5,000 hard links | 1.04, 1.01 |
| `ls -l` of 3,000 files that a running job has made | 1.46, 1.49 |

The slowest 20,000 took 2.2 to 3.2 times as long as the quickest, where the bar is 2. A later run gave 2.2 in the first walk and 1.7 in the second.
Since [a lone caller is served faster](mount-speed.md#a-lone-caller), one run at a load of 55 gave 2.14 and 2.18 s, and ratios of 2.3 and 3.1: the quickest part gained most. Another, on cores that a fault test shared, gave 3.5 and 2.5.
Ten starts of a Python tool with 20 hard-linked modules took 1.1 s, and 39.7 s with the last release, in one run each.

## What is left

- No simulator makes hard links, so their recalls rest on unit tests and system tests.

## A job that waits for each directory

We had leased ahead only for programs on the mount, since a job guesses and does not wait. But a `mkdir` on public local disk waits for the guesses before it.
So the first copy of a tree from the share to local disk took a round trip for each directory, and each lease came just after its only use.

| How the daemon knows that a job is waiting | Outcome |
|---|---|
| The job says so in its batch | Not built. That message also goes to the servers |
| Every job's miss counts | Not built. A build would lease thousands of directories that it never reads, and get turns in its colleagues' busy ones |
| The batch is small, changes nothing, and follows no other that is on its way | Chosen. It starts the walk, but earns no turn |

Single runs over 60 ms in `ahead shell` from an empty cache, at a load of 60 to 80. Local disk takes 0.1 s or less.

| Seconds, to local disk | Before | After |
|---|---|---|
| `git clone` of 300 files, whose objects lie in about 180 directories | 12.25 | 1.44 |
| `cp -r` of those files | 1.21 | 0.44 |
| Python's `copytree` | 1.42 | 0.68 |
| `tar c \| tar -C` | 0.89 | 0.64 |

A machine without leases still pays for each directory.
