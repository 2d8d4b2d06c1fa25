# A terminal of the job's own, and relayed output

## The problem

A turn is output followed by a change to the share. If an outsider reads that output from the kernel, an exact turn costs a round trip. A `make` that prints its commands took 2.7 times
local disk's time, and `tar xvf` 68 ms a file. `tar xvf | cat` was fast already, since `tar` never hears from `cat`. So the job needs a copier between its programs and the screen.

## Options

Only the last was built. The others were dropped from reading the code, or for the order that they allow.

| Option | Outcome |
|---|---|
| Run a `script` inside the job, on [the imitated terminal](private-channels.md) | That terminal turns real for good at the first erased character or Ctrl-C, so the whole line discipline would have to be imitated. The supervisor is outside its session, so `sudo` has no `/dev/tty`. The copier depends on every writer, is rolled back with each, and ends the checkpoint of each writer that it reads |
| Let changes overtake output to the inherited terminal, for a whole shell | Right only while every writer queues behind the held output. The first `sudo` ends that. It is what `--relay-output` does, for one command |
| A kernel pseudo-terminal, into which the supervisor writes held output when it is confirmed | Not exact. A job prints "before" and makes a flag, a colleague sees the flag, and the user types or `wall` writes: that is shown before "before" |
| The same, but the copier puts what it reads behind all output that is held at that moment | Not exact either. It may read an echo late, after the program's answer to it has been held |
| Each held write looks at the master first | Every process would keep the master open, and the terminal could never be hung up |
| Each held write leaves a mark in the kernel's terminal, and the copier puts the confirmed bytes in its place | Chosen |

The kernel then does all that is hard: keys, modes, sessions, hang-ups, and the order of all writers. A held write costs a `poll`, a `TCGETS` and a write of 33 bytes. The copier is a thread
of `ahead shell`, and is never rolled back.

## What follows from it

- Echo queues behind a background command's held lines, so in an outage it stops. Letting it pass is the third option. Notices go by a pipe of their own.
- Ctrl-C flushes the kernel's buffer, and marks with it. Output whose mark is missing is placed when it arrives, and a direct write repeats the last mark, so that the prompt comes last.
- A window of 4 MiB would keep scrolling after Ctrl-C on a slow screen. So a flush also discards the window, if the screen is further behind than a kernel's terminal could be.
- The kernel counts columns, to know how far back an erased tab goes, and never sees held output. So before it passes on a key, the copier writes hidden spaces that make up the difference.
- The modes that matter are those at the time of the write. Only `ONLCR` is imitated. Under any rarer mode the writer waits, and the kernel writes.

## `--relay-output`

A real pipe in front of the inherited stream was not built. A committed process, or a plain program, would write into it and then remove the original, with the only copy in the copier's memory.
Instead the command keeps its descriptors, and the held output is the copier's buffer. A direct write waits until that is empty. A plain program cannot, so it ends the relaying.

## Results

Over 60 ms, on four cores of a busy machine, one run each.

| In `ahead shell` | Local disk | Plain mount | Job |
|---|---|---|---|
| `tar xvf` of 100 files (without `v`: 0.18 s) | 0.02 s | | 0.17 |
| `cp -rv`; `rm -rv` | 0.04; 0.01 | | 0.17; 0.28 |
| A simulator that dumps 18 MB and prints 100 lines | 0.14 | 0.53 | 0.31 |

A printing `make -j32` of 6,000 files on a terminal, three runs each. Four cores bound its time, so the counts say more.

| | Turns | Forks for checkpoints | Seconds |
|---|---|---|---|
| `ahead run` | 29 to 33 | 1,594 to 1,607 | 3.7 to 4.8 |
| `ahead run --relay-output` | 0 | 1,035 to 1,284 | 3.3 to 4.4 |
| `ahead shell` | 0 | 983 to 1,088 | 3.1 to 4.0 |

vim, less, tmux, `ssh -t`, sudo reading `/dev/tty`, Python's prompt and job control were each driven by a script, with and without `--chaos`, and with `--wait`.

The recorder's trial `copied` held in two short runs with 48 faults. With a planted bug that writes to the terminal at once, it made 86 findings.

## What we got wrong

- A `splice` that was already blocked on its source overtook lines that were held later. It now ends the relaying too.
- At first only a process that had heard of relayed output waited for a slow reader before it destroyed a file. But nobody tracks who hears of what is confirmed, and `sudo rm` passes no check of ours. Now all wait.
- The session's leader was to give the screen its modes back after a `SIGKILL`. In half of the runs on a busy machine it had ended first, with its child. A process now waits for nothing else.
- Ctrl-Z was first passed to the user's whole process group at once. A script around `ahead shell` then stopped first, and the user's shell took a terminal that was still raw.
- After a hang-up, the kernel's `SIGHUP` to the session's leader merged with the one that was to be passed on, and with `--wait` the command lived on.

## A second reading

- **A dead reader lost the original.** In `cat original && rm original`, relayed into a reader that left, `cat` had succeeded for up to 4 MiB, the dropped backlog counted as written, and `rm` went ahead. The job now ends before a batch
  that destroys is sent, even one that rests on a wrong guess, or before a plain program starts. Ending it at the loss would spoil every `| head`. Failing the `rm` needs a checkpoint, which it may not have.
- **That left out whatever is in no batch:** changes that are left to the mount, and all changes to local files. Five ways to destroy, on each of three routes, failed the test in all 15 cases.
  Once output is lost, [a call for the kernel](../src/run/runtime/kernel/originals.h) and a held local change are now looked at first. Ending the job at every wait for the mount would have been shorter,
  but would end one that only appends. Unlike a batch, these do not know a file's age, so removing a newer file ends the job too.
- **And that left out what makes no call of ours:** a store to a mapping, an asynchronous write, and a write to an inherited file, which waited only for its own stream. All of those overwrote a local original in the test.
  The first two cannot be held up when they happen, so a shared mapping that can write, or an `io_submit` that does, now ends the relaying as a plain program does. The third waits if it would overwrite.
  Faulting on stores while a backlog lasts was not built: a mapping on the mount has no guard. The price is that a relayed job with an SQLite database takes turns again, unless only a terminal is relayed.
- `test_a_wrong_guess_is_never_shown_and_a_notice_is` once counted wrong guesses. With 5 s more between the cut and the read there are none, since the shell undoes its guessers first. It counts processes that were rolled back,
  which held with pauses of up to 12 s, and in 60 runs on a busy machine.
- A full disk, Ctrl-C and Ctrl-S on a stalled screen, and writers that do not block lost and doubled nothing. Once, Ctrl-C in a flood of eight writers left a piece of a mark on the screen, which is only control characters.
