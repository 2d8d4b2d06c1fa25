# Races of a job's processes

**The problem.** About one test failed in each whole run, each for another rare cause: see [stalls-on-purpose](stalls-on-purpose.md). We read the 31 files of tests about a job's processes, signals,
terminal and ends, with their programs, and repeated the suspects at a load of 100 to 300 on 32 cores.

## A fault test had been eased

The test that kills a left-behind script in a cut had come to wait for the job's rest first, so no child was running by then. Without that wait it passed 84 runs. With stalls, its case with `cp` failed 2 of 30:
the `cp` outlived the signal to its group. There are two windows for that, and a third for a `cp` that does get the signal.

- **bash blocks `SIGTERM` while it forks,** so its child can miss the signal on any system. The test struck at the job's first batch, which could be of bash's search for `cp`. With `/bin/cp` the first guess is the child's.
- **The runtime blocks all signals during a trapped call,** so the child of any program could miss it.
- **For the same reason a `cp` could truncate its file after the signal had come,** when its script had already been let go.

The test now strikes both at the first batch, as it used to, and at rest. A new case has a child that never rests. With stalls the case with `cp` passed 40 runs of 40.

## Causes in the product

| Seen | Cause | Now | Evidence |
|---|---|---|---|
| **A job hung for ever,** once in 12 runs of a left-behind script under `--chaos` | The verdict on a wrong guess came together with the job's first hold on the [exit keeper](exit-keeper.md). The rollback waited for that process to die, and the keeper for a listener that had yet to start | A rollback starts the listener | The live stacks. A test that stops the supervisor hung before |
| **`kill -9` of a rolled-back process was lost,** just after a stop | The reaper hears of an event first and collects it later. If the relay had died in between, nobody passed that on. The job also kept its pid, and killed that number at its end | The death is passed on either way | With the reaper delayed, 4 runs of 4 hung before. Those runs probably killed another lab's server |
| A script around `ahead shell -- make` could go on after Ctrl-C | The session's leader passes the key on. If the command ended first, it left, or was killed, with the signal in hand | It looks for its child's end only at `SIGCHLD`, and is dismissed by `SIGRTMAX`. The kernel gives both after `SIGINT` | From reading. With the leader delayed, 4 runs of 4 failed before |
| A killed child began a change after its script had gone | The third window above | A left-behind process looks for a fatal signal under the job's lock, before each attempt | A test that holds the child inside its call failed before |
| A child of Python's `os.fork` survived `SIGTERM` to its group: 2 of 60 kills, and none on the plain mount | The second window | `fork` looks for one just before the kernel's call | 1 of 240 now, so it is narrower and not closed |

To close the window in `fork`, `clone` would have to run with the fatal signals unblocked. The child could then die before the runtime has set it up, and a program with threads catches them all, so we left it as a known issue.
Our first test of Ctrl-C stopped the leader, and passed without the fix, probably because the kernel continues a group that becomes orphaned.

The lost kill came from stalls that `./dev shake` lacks: in the supervisor's other threads, and at half of the calls of `poll`, `waitid`, `sigwaitinfo`, `kill` and `_exit`. It was the only failure in 558 tests.

## Causes in the tests

Only the first of these had failed. It and the second were proved with a delay, and the others are from reading. Each test asserts what it did before.

| Test | Race | Now |
|---|---|---|
| A change that is saved but unanswered when its daemon dies | The test's own read overtook the batch, and presumably made it late, which the job could not hear | It first waits for the bytes on the server's disk |
| A shell's caught signals, as `ps` shows them | bash catches `SIGINT` only once it has begun to wait for `ps` | It has a trap for that too |
| The known bug of the inheriting mutex | An outsider that took half a second to start found the mutex free, and an unexpected pass fails the suite | It waits for `FUTEX_WAITERS` |
| The known bug of a pid that `ps` has shown | Any new thread with that number made it pass | The process must be in the job's session |
| A look at `/proc` for a worker that has gone | Likewise | A member of its group keeps the number in use |
| A handler that takes its time | dash sleeps through a signal that comes just before its `read` | It waits for the job's rest |
| Counts of signals under `--chaos` | Signals that were still on their way cut short the sleeps that waited for them | That wait goes by the clock |
| `recv` and `EINTR` | A sender that was two seconds late left the receiver blocked | It sends until it is killed |
| Two counts of the supervisor's descriptors | One could be closed between the listing and its `readlink` | Such a one is left out |
| Keys typed at `ahead shell` | The job seemed at rest while the copier waited for a core | The copier is watched too |

**Innocent suspects.** Ctrl-C and Ctrl-Z worked at all 28 moments that we tried around the start of an outage's notice. Job control under `--chaos 30` passed 74 rounds. A large
process copied 255 to 259 MiB, where 201 to 449 are.

**A wrong guess.** We cleared the test of forty programs that share a zygote, which counted 0 to 2 clones where 19 are allowed. With the added stalls it later counted 20. Started by bash, those programs as a rule used no zygote at all.
Started by Python they left one clone in each of 32 runs, half of them with stalls.

**What remains.** Twice, at a load of over 300, `await_rest()` saw no rest in 60 s. We suspect the supervisor, which wakes twice a second and then waits for a core. One of those jobs showed no loop when we tried it again.

The test of 15,000 open files in hundreds of processes needs 39 s of processor time, much of it under the job's lock. It takes 27 s in an ordinary run and is allowed 110. It took 103 s at a load of 250, and timed out three times at over 300.
It probably adds to that load, since every other lab's daemon reads its descriptors in the search for watches.

## A second reading of three changes

- **The holds of killed processes (10f60763).** Besides the hang and the late change above, groups of busy children were killed at 96 random moments, and no later save was overwritten. A script stays for its children only if it has
  taken a hold, which one has not that has slept since the command ended. The children stay all the same, as the manual says. The listener can also be late for a first holder that is killed with the job's lock, which is now a known issue.
- **The terminal of a rolled-back `tcsh` (c16bab78).** It moves the foreground only if that is still the old id of the same group, so it takes no other's. 38 of those 74 rounds were with `tcsh`.
- **The traits in the table of calls (fb61920c).** The three lists match the rows, but for `openat2`, which is refused. The filters' code is unchanged. `sync` now has a row, so it no longer counts as a call that may leave unknown state.

## A second reading of this entry's changes

The changed tests are as strict as before, and the three fixes held. The leader's loop assumes that `SIGCHLD` is blocked and not ignored before its fork, which is so. `ahead shell` ended with its command's status when started with that signal and `SIGRTMAX` ignored,
with all blocked, and with no room to queue one. `fork`, `vfork` and `system` went through with fatal signals that were pending but blocked, caught or ignored: with threads, under `--chaos` and in a left-behind process too.
The late reaper's fix was only read: it makes the same call as the reaper's other path, under the same lock. The test of an unanswered batch keeps every assertion.

Somebody who did not write them read the changes to the tests of zygotes and of a batch that is saved but unanswered, and found both as strict.
