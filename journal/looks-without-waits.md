# Looks that neither wait nor begin turns

**The problem.** Flows of real tools that we had not tuned to spent most of their time in waits for steps that no outsider can see: a read of `/proc/meminfo`, an empty poll, `rm -r`'s `fstatfs`.
`--explain` named them. Each had been made a wait because it could not be repeated, and a late batch is mended by [repeating its looks](backdating.md).

The figures are single runs of small scripts with relayed output over 60 ms, on four cores of a machine with a load of 100. Trust the counts more than the seconds. Each row's script meets only its own change.

| Change | Script | 989d9ddd | After |
|---|---|---|---|
| Live looks are logged | 30 times a write and `grep MemFree /proc/meminfo` | 2.90 s, 2.5 of it waiting | 0.36 s, no wait |
| One barrier for the looks behind it | 40 times `flock f sh -c 'echo >>log'` | 5.13 s, 71 turns | 2.83 s, 39 turns |
| With that, a checkpoint before a lock's last close | The same | | 0.52 s, no turn |
| [Free space is guessed](guessed-free-space.md) | 30 times `mkdir -p`, a write and `rm -r` | 4.63 s, 4.1 of it waiting | 0.34 and 0.57 s, no wait |
| `splice` to `/dev/null` discards | 30 times `seq 30000 \| grep 1 >/dev/null` and a write | 5.33 s, 28 turns | 0.51 s, no turn |

## A look that cannot be repeated

A batch that keeps its date happened before every later look, whatever that was at. So repeating matters only for a late batch, and there a rollback to the look's anchor does as well.
One entry of the log for each anchor says that such a look followed it. It needs no checkpoint, so it also serves at the end of a call, for loads from a read-only mapping of a local file.

It costs a rollback whenever such a batch is late: the script above had one in each run, just after another job had used its directory. A third late try stops the dating for a while, as before, and such looks then wait.

What still waits:

| Look | Why |
|---|---|
| Any such look after a step that has no date: a held effect on local disk, or output that is not relayed | Nobody knows who has read there, so the look would have to be repeated |
| The tables of locks, sockets and System V objects, and a cgroup's members | They would lack the job's held steps, or show its checkpoints |
| A path through an outsider's `cwd`, `root` or `fd` in `/proc` | The kernel follows it, perhaps to the mount, which lacks the job's changes. Our first plan missed this |
| `/sys/kernel/tracing` and `/sys/kernel/debug` | A read there can consume what it returns |

## Turns that fed themselves

A look after a step with no date opened a check. A check is an effect, so the next change took a turn, and that kept the next such step unconfirmed. Now a look whose undated step lies in a closed batch goes behind that step's barrier, and is repeated before its own batch is sent.

We had expected that to end the turns of `flock FILE COMMAND`. It halved them, since the first look after the unlock is mostly in the unlock's own batch. The cause was that `flock` exits with no checkpoint, and a change without one has no date.
A process that is cheap to fork now takes one before the close or exit that frees its lock on the share.

`simulate-dates` has both mechanisms. Of 60 seeds none failed, and 6, 5 and 7 did when a late batch kept its live looks, a live look ran ahead of an effect, or looks behind a barrier were not repeated.

## Changes that a process "never used"

A process that reads the table of mounts, or the status of `/tmp`, after a step that has no date is rolled back if an outsider changes that before the step is real. We wanted to compare only what it had used, and found no exact way.
It has been given the whole text, or the times, and `grep -q /mnt/disk /proc/mounts` uses a line with no further call. `test_a_look_at_the_table_of_mounts_follows_the_change_before_it` is such a program.

| Option | Outcome |
|---|---|
| Compare only the mounts that its later paths pass through | Gives that test's wrong answer |
| Wait instead, while the table keeps changing | Not built. A round trip for each such read, where a rollback costs one for each change |
| Compare only the bytes that were read | Not built. It is exact, but ninja and Node read to the end |

With relayed output, as in `ahead shell`, printing is no such step, so only a held effect on local disk leads there. A declared directory's own size and times are now private like its content, which covers `--private /tmp`.

## Small cures

- A register beyond a call's last pointer could point into shared memory, and so pin the process. One table now has the count for all the calls that are trapped often (`mm/pointer_arguments.cc`). Advice about huge pages or core dumps touches no memory either.
- `PR_SET_CHILD_SUBREAPER` need not wait in a process that has had no child, since no exit can be waiting to be released. Its checkpoints keep the flag.

## Ten new flows

They are in `bench/flows`. These are single runs in `ahead shell` over 60 ms after an edit, with the changes above, on four cores of a machine with a load of 150. So only the waits mean much.

| Flow | Local, s | Share, s | Longest wait, summed over its processes |
|---|---|---|---|
| `pascal`, `gnat`, `fortran` | 0.26, 0.94, 0.95 | 0.58, 1.43, 1.34 | None for the link but the last round trip |
| `doxygen`, `tidy` | 0.90, 2.85 | 1.35, 3.50 | The same |
| `release`, `coverage` | 0.40, 2.45 | 1.46, 4.13 | Wrong guesses of the free space, which were then [cured](guessed-free-space.md). `release` then took 0.99 s for 0.44, with 323 checkpoints |
| `rpm` | 1.98 | 3.61 | 0.5 s for the times of local files with held changes |
| `rake` | 5.15 | 5.65 | 2.9 s for "a question that has not been shown" |
| `mypy` | 1.95 | 3.35 | None; 0.5 s of forks for 477 checkpoints of 8 processes |

Two kinds of wait were left.

- **`fstat` of a local file with held changes.** `cc1` asks it of its output, only for the size of a buffer. It cost the older flows `scons` 20 s and `meson` 43 s, summed, since their temporary files and ccache's are not in `$TMPDIR`.
  `--private` and `--private-tmp` avoid it.
- **A timer that is set after printing,** which has [since been cured](what-still-waits.md).

The runtime has not been profiled under threads: the machine was too busy for that to mean anything.
