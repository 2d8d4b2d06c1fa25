# `ahead run` is stopped exactly when its command is

## The problem

A shell waits for `ahead run`, and takes it for the command. So it must stop when the command does. It used to decide that from the signal: it stopped at its group's `SIGTSTP`,
unless `/proc` said that the command ignored that. Each wrong prediction had got a repair: a remembered stop, a waker process, a flag for a command that runs on, and a look by the supervisor twice a second.
Each repair had caused the next bug, and these were left:

- The prompt came before a pager had [tidied the screen](bugs/the-prompt-came-before-a-pager-had-stopped.md), and for a command that caught the signal and went on.
- `ahead run` [stayed stopped](bugs/a-job-never-returned-after-its-command-was-paused.md) when the command was continued by its own pid.
- A `SIGTSTP` just after `bg` stopped it though the command ignored that.

## The design

`ahead run` takes stop signals like any other. The command's parent tells it of each stop, and continues it when the command runs again or ends (`start/command_stop.h`).
That parent is the supervisor's reaper, or under `--wait` a small process in between. The copier of `ahead shell` follows the same news.

| Step | Why |
|---|---|
| It raises the stop signal while that is blocked, and only then checks that the command is still stopped | A `SIGCONT` from then on cancels the stop in the kernel |
| It lets the signal act by `sigsuspend`, with a caught marker behind it | Unblocking and blocking again lets the next `SIGTSTP` in. That was the race after `bg` |
| The parent sends its `SIGCONT` only once `ahead run` is really stopped | After `fg`, a needless one could discard a `SIGTSTP` that had yet to be passed on |
| `SIGSTOP` is followed as `SIGTSTP` | It cannot be blocked, so it would act before the check |

## Options

| Option | Outcome |
|---|---|
| `--wait` at a prompt calls `execve`, so that the command is the shell's child | Not built. It is exact for signals. But `--wait` promises status 125 for a lost write whose error the program ignored, and only a parent can give that |
| The runtime answers `setpgid(0, 0)` by giving the group of `ahead run` a second name, and the scout goes | Not built. `--wait` and plain programs have no runtime, so without `execve` the scout stays for them. An outsider's `kill` of the group that the command names would fail. And Ctrl-C at the prompt of a shell in the job would reach `ahead shell`, where three of them end a job in an outage |
| The scout stays, and continues only those that the request for the terminal has stopped | Chosen. A member that was stopped before still has that `SIGTTIN` pending, which tells them apart |
| Under `ssh -t`, the supervisor stays in the command's group, so that the kernel finds that orphaned | It failed a test of `tcsetpgrp` after a rollback. Relays wait in the supervisor's group, and left the session when there was none |
| It makes its group, leaves a zombie in it, and goes back | Chosen. A zombie keeps a group, and one without an exit signal is not reaped |

The change did not shrink the code, as we had hoped: the files concerned gained about 520 lines and lost 290.

## What following the command alone got wrong

Both would have been new hangs, since `ahead run` used to stop whatever the command did.

- **The command has ended, and its output has not been taken.** In `ahead run -- cat FILE | less`, Ctrl-Z stops only `less`, and the shell waits for the whole pipeline. So once the supervisor has seen the command's end,
  `ahead run` stops in its place. It looks twice a second, and a key before that is dropped, as for any process that is exiting.
- **The command is in `vfork`.** Its child stops while it waits for its program, and the parent takes no signal until that child's `execve`. Linux has that window for microseconds, and a job for a round trip, or a whole outage.
  The child's stop now counts as the command's.

A command that is in a call on the mount stops only when the call returns, as it does without `ahead`. In an outage, Ctrl-Z under `--wait` therefore gives no prompt any more. Ctrl-C does.

A comparison with the release before, at a real prompt, found four more. `tests/system/terminals/test_stops_of_a_jobs_groups.py` has them.

| How it showed | Cause | Fix |
|---|---|---|
| Ctrl-Z gave no prompt in `ahead run -- timeout 100 vim \| cat` | vim reads the key and stops its own group, which is the second. `cat` ran on, so the shell kept waiting | The scout passes that `SIGTSTP` to the first group |
| After `suspend` in `ahead run -- bash -i \| cat`, the terminal was dead | The same, and no key could reach the first group any more | `ahead run` stops the rest of its group, if the second has the terminal and no scout is listening there |
| A job hung after a `SIGSTOP` for its group and a `SIGCONT` for its pid | The command's parent is in that group, under `--wait` and under `ssh -t`, and stayed stopped | `ahead run` continues it. The witness stays stopped, which costs 5 s once, as it did before |
| Under `ssh -t`, a `SIGKILL` for a script's group ended a daemon that an earlier job had started in a session of its own | That job's supervisor was still in the group | It leaves when the command has ended |

The scout used to join the second group only in the foreground. It now does so in the background too, and [guesses less](cannot-fix/continue2.md).

## Races that the tests found

| How it showed | Cause |
|---|---|
| After quick stops and continuations of the group, something stayed stopped, in one run of the test | A stop signal and `SIGCONT` discard each other. We looked for one and then for the other, missed both, and passed the group's signal on a second time |
| A last `SIGTSTP` for `ahead run` alone was lost, in 5 of 2,028 rounds | It had stopped for old news while the supervisor was passing a `SIGCONT` on, and the `SIGCONT` that woke it discarded the stop. It now waits for the supervisor. Then none of 2,177 was lost |
| "Stopped" came again just after `fg`, once | The news of the old stop still stood when the command stopped to ask for the terminal. Then 360 runs of those tests passed |
| A script hung after its job's command had been stopped and continued by its pid, within 2 to 32 rounds | The command exited before the reaper had heard that it ran, and the job ended before the next look. The supervisor now continues `ahead run` as it gives the status |
| A `SIGCONT` for `ahead run` alone was lost to the `SIGTSTP` after it, in 1 of 40 runs | It saw the `SIGCONT` pending as it woke, and counted on reading it. It now owes the command that signal from the moment it wakes |

A round is 1 to 8 alternating signals, up to 0.5 ms apart, on three busy cores. Sent to the group, 14,341 rounds all ended right. Sent to `ahead run` alone, the last `SIGCONT` was lost in 15 of 9,110: see [why that stays](cannot-fix/continue1.md).

## Processor time

Usage passes upward only by reaping. So at a job's end the supervisor kills and reaps what is left of its checkpoints, and `ahead run` reaps the supervisor. Both give up after a few seconds, since a process may be stuck on a mount.
[One case stays](cannot-fix/novice2.md).
