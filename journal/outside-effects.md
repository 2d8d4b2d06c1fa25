# An effect on the outside is a guess

**The problem.** A held write had told its program that it worked, and the share could be told so too, before the write
was tried. An independent audit made `dd conv=fsync` fail on a full disk and still save "ok"; did the same with a closed
pipe; saw a flag on the share before the local data behind it, 10 times of 10; and lost half the updates to a local file
that a lock on the share protected. The [rules about copies](copies.md) covered only changes that destroy data, with four
rules, three exemptions and a Bloom filter. One reader that stopped reading also stopped every other output of the job.

## Getting the error to the right call

The supervisor can try an effect only after the server has committed its batch, and after it has made the effects before
it. A rollback can take back neither.

| Option | Outcome |
|---|---|
| A checkpoint before every effect | Not built: 3,000 writes of `dd bs=100` would be 3,000 forks, over a second |
| Go back to an old checkpoint, and undo the writes already made | Not built: an outsider may have read them, and a pipe cannot be undone |
| Go back to an old checkpoint, and skip the writes already made | Not built: a program that reads the clock may write other bytes the second time |
| Test a whole group of effects before making any | Chosen: that `dd` takes a checkpoint for each batch |

Most effects can be tested: `fallocate` tells of a write to a file, and `FIONREAD` of one to a pipe. If the test fails,
nothing of the group has been made, so the process goes back to before its first effect and makes them for real. It needs
no remembered error, and short writes and `SIGPIPE` come from the kernel. The exception is `fsync`, whose error the kernel
reports only once. Effects that cannot be tested, such as a creation, each begin a group.

We first thought that only the effect's own process needs such a checkpoint. But a parent that has changed the share and
then waits for that child would go back over its own committed change. So whoever hears of a risky effect needs one too.
Likewise a lock's last holder to close it must wait for what the *other* holders wrote, and a temporary file's bytes must be
sent if a failed effect could revive a process that has it open.

## Not blocking on a reader

The journal has one watermark for what has left. Letting outputs leave in a partial order would have touched some fifty
uses of it. Instead, a write that would block is a wrong guess: its process goes back and blocks by itself, where it
holds up nobody. A reader gets 0.2 s to take something. Output that can no longer be taken back, and finds that another
writer has used its room, is left to a thread for that stream.

Held writes used to be gathered into one. Three writers of 4,000-byte records under `--chaos` showed that this splits them
when the pipe fills, and lets a direct writer into the middle. Nothing over `PIPE_BUF` is now gathered for a pipe.

## What must stay free

Every compiler writes a temporary file and then an object on the share, and every line of make's log comes before a change.
With a barrier for each, the main job's 2,000 compiles would queue for a round trip apiece. So these writes are made
certain instead.

| For a file | Outcome |
|---|---|
| `fallocate` the file itself, at the call | Not built: it moves a log's times and tells inotify, before the guess is confirmed |
| Trust `fstatfs` with a margin | Not built: it knows nothing of quotas, or of others who fill the disk |
| An unnamed file on the same disk, emptied when a write meets `ENOSPC` | Chosen. A process pays a subtraction |

For a pipe, the room is what the kernel says less what is held. We did not enlarge the pipe, though that would make
`make | tee` free: a reader that goes would then lose a mebibyte that the writer believed sent, where a waiting run loses
64 KiB. The first version closed a batch early only when held output passed half the pipe, and so missed its moment
whenever the pipe stayed over half. It now does so for each quarter that the open batch adds.

A line that does not fit was at first a guess, like bulk output. But make's next step is to start the command that it has
printed, which raised a barrier, which delayed all other lines by a round trip. So a process that has printed little since
it last forked waits for room instead, while the job is changing the share. That halved the waiting, summed over all the
makes, from 23 s to 12.

## When waiting is cheaper

"0.4 ms, against 60" holds for a small process. `npm install` took 33 s against 2 to 4 s on local disk, and hardly waited at all:
node forked for each of the thousands of names that it makes in its cache. Nor did that end once its guesses were confirmed,
since its own held effects kept it ahead. A process cannot know how soon it will next use the share, so this is the problem of
renting or buying skis. It now waits once its checkpoints for effects have cost what the wait would, and the kernel makes its
calls from then on. The same install took 5.5 s and 241 checkpoints (single runs on a busy machine). The cost is estimated from
the size of the last checkpoint and not measured, so that a loaded machine does not change which calls wait.

## A job that dies with output in flight

`tar --remove-files -cf - dir > backup` commits its removals a round trip before the archive is written.

| Option | Outcome |
|---|---|
| The servers keep what a job destroyed until it reports that its output has left | Not built: rows for every `rm` and truncation of every build, old roots for the sweep to respect, a command to restore with its own access rules, and a file that colleagues see vanish and return |
| The client keeps the *output* until it has left | Chosen: about 100 lines, and nothing for a job that prints nothing |

The design had preferred the first, and [copies](copies.md) had rejected the second for putting guesses on disk. They are
in the client's private cache folder, for one round trip, and only while a change is ahead of them. What is left after a
death is no more durable than the page cache, which is all that a waiting run would have had without `fsync`. Its tail may
come of guesses that were never confirmed, which the servers' way would have avoided.

The first version kept only the standard streams, before any change, and ignored its own errors, on the reasoning that a full
cache disk was harmless unless the job was also killed. An independent reader showed two losses on a disk that fails a write
after reserving room for it: `cp dir/1 $TMPDIR; rm dir/1` left no copy, and a spool on the same failing disk left a stub.
Now the spool also takes temporary files that outlive their batch, it is written only for a batch that destroys data, and such
a batch is never sent past output that is neither made nor kept.

| Option | Outcome |
|---|---|
| A barrier before each destructive change that follows a live temporary file | Not built: `as` replaces the old object while its input is alive, so each compile of a rebuild would take a round trip |
| The same, only for files that the job has read | Not built: it is the old rules and their filter, and make reads the `.d` files that gcc then replaces |
| Spool temporary files too | Chosen. The original may be gone, and the user has to fetch the copy |
| End the job if the spool cannot be written | Only for a change without a checkpoint: a full cache disk is no reason to stop |
| Roll the destructive changes back, and make all output raise barriers for a while | Chosen. A batch cannot wait for its own output, which leaves only after its verdict |

## A disk that fails after all

The spool left one wrong answer, which an independent audit would not accept: when a disk fails a write that it had room
for, `cp x $TMPDIR && rm x` had removed `x`, and 0.1 had kept it. We had weakened the test to fit.

| Option | Outcome |
|---|---|
| The old rules: a barrier if the job has read the file | Not built: 4.4 s against 1.9 s for a rebuild with a log, unless contents are compared as well ([copies](copies.md)) |
| Write temporary files early, as if they were the job's own storage | Not built: it does nothing for standard output, and a file that has a name would need undo on disk |
| The servers keep a row for each destroyed file until the job reports | Not built, for the reasons above |
| Put the files back from what is kept anyway | Chosen. It costs a right guess a copy of one inode for each destructive change |

We had overlooked that nearly all of the design's plan already existed. The servers keep a removed file for ten minutes, for
those who have it open, and its owner may link it again. Bytes that are overwritten are in the client's cache if the job has
read them, and if it has not, its output is no copy of them. So the supervisor takes the changes back with ordinary batches,
each of which guesses that no colleague has been there since. The tests of 0.1 pass unchanged. The spool remains for a
supervisor that is killed.

When the spool itself failed, every destructive change of the batch was rolled back, even that of a process which had never
heard of the output. That broke promise 4. A change now carries the position of the last output in its causal past.

## Writes that the servers refuse

A write to the share used to take no checkpoint. Now it needs one like any other change, which nearly always serves
already. A process too large to fork at every batch goes without while the servers report 2 GiB to spare. A refusal then
still ends the job. Quotas must therefore be part of that report.

## What it costs

A full build of the main job's workspace with `make -j32`, over 60 ms, on a machine that ran nothing else. Without `-s`
it prints 2 MB, in lines of up to 15 KB. Medians and ranges of three runs, six for `tee`, alternating with 7a3fd9a. The
newer version has other changes too, and one of the older version's rounds met a busy host.

| | 7a3fd9a, s | Now, s | Checkpoints before | Now |
|---|---|---|---|---|
| `make -s` | 4.86 (4.49 to 5.86) | 4.58 (4.38 to 4.67) | 12,700 | 12,700 |
| `make > log` | 4.90 (4.51 to 5.49) | 4.46 (4.42 to 4.71) | 13,000 | 12,900 |
| `make \| tee log` | 4.87 (4.36 to 6.28) | 4.97 (4.82 to 5.38) | 12,800 | 15,100 |

Through a pipe the build now takes a tenth longer than with a file, where it used to take the same. That is the price of
being exact: a pipeful each round trip is 1 MB/s at best, and this log comes in bursts at half that rate.
