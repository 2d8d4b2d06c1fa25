# Races in the tests of a job's files

**The problem.** Two submissions were refused for tests that fail once in 50 or 200 runs. Waiting for such failures finds few of them. So we read each test of a job's files, pipes, sockets, output and `$TMPDIR`,
and then tried to widen the windows. Every cause but one was in a test.

| Way to find them | Result |
|---|---|
| The test sleeps 1.3 s after each of its first 12 steps | 2 of 464 cases failed, from one cause |
| Watch a job for 0.3 s after `await_rest()`, at a load of 130 to 150 | In 224 cases none went on, except after a sleep of its own. A job that polled took 4.5 s to seem at rest |
| Ask `ahead status` what the job waits for as its link is healed | 2 tests, of 41 cases, had stopped before the step that they were about |
| Print the margin of each count, on [stalling programs](stalls-on-purpose.md) | Checkpoints, rechecks, memory and bytes sent were at a third of their limits or less, but for one at two fifths. One count of bytes read was at nine tenths |
| The server stands still for 0.7 s up to three times, and the folder above the lab changes every 4 ms | None of 461 cases failed |
| The whole suite on stalling programs, at a load of 220 to 450 | Confirmed several of those below, and gave the outage |

## In the runtime

Three SQLite writers behind a cut link never finished, in 1 of 40 runs with stalls. `--explain` named the wait: "testing a lock". `F_GETLK` looked for the job's own locks, and then guessed that there was none.
A sibling's lock that came in between spoilt the guess, and the call asked the server. It now looks again. A test that polls a hundred bytes as a sibling locks them failed 8 times of 8 before, and none of 24 since. The writers finished in 100 runs of 100.

Beside that, a lock that went while the call took a checkpoint was still reported, with no dependency on its taker. That is from reading, and no test forces it.

## In the tests

| Kind | Case | Shown by | Now |
|---|---|---|---|
| **The job waited earlier than the test thought** | Making a file on another disk waits. So the write that had to fail as a guess was made after the link had healed, and was held only if it beat the next verdict | `ahead status`; 1 of 6 with stalls | The file exists beforehand, and the link is cut for that write |
| **A job sends nothing once it has heard of an outage**, after 2 s | Three tests stop the supervisor or the answers, and then need a batch to have been sent | With a pause of 3 s, 3 cases of 3 failed | The daemon is paused until the job is at rest |
| **The test is a slow reader** | A writer that fills its pipe is rolled back after 200 ms, and two tests count no rollbacks | The late test | A larger pipe |
| **Another test's mounts** | The runtime reads the table of mounts again after each change. That counted as the bytes of a capped job, which had 0.25 MB to spare. One process read 0.16 MB in one run and 0.49 MB in another | Inferred | The writer counts for itself |
| **Advice that depends on a share of the time** | `--explain` needs four turns, which take a tenth | 6 of 6 with stalls | A slower link, and one process for fifty |
| ... | The hint needs them to take half. Each guess whose hold ran out added a round trip that is no turn | 5 of 12 with stalls; 14 rechecks in a failure | One process writes, with no look-up |
| **A batch lingers for a second** | Four commands had to start and end within it | Always, with stalls | Two do. It still rests on the clock, as the mechanism does |
| **A poller is never at rest** | It woke every 10 ms, and on a crowded machine was always waiting for a core | Twice, at loads of 250 and 430 | It blocks. Those in `relay.py` and `maps.py` must poll, and still do |
| **The lab's limit** | Seven runs of 600 round trips took 70 to 146 s of 240 | Their times | Side by side: 29 s |
| **A pause stood for an event** | A mapping's holder was stopped after 0.1 s; a lock was released before the rollback; two like signals could merge | Inferred | Each awaits its event |
| **More than is promised** | Two jobs that write and then look may both see the other | Inferred | Their links are healed in turn |

`await_rest()` now also counts a thread that waits for the disk as busy, and takes a process for spinning only once it has worked for 0.3 s. We saw neither fail.

One test passed without testing: its second job ran `env` in place of `ahead`, and an empty output was allowed.

**Wrong guesses.** We expected `await_rest()` to be the main cause, and it was not. For the stopped supervisor we first blamed a look that made its batch late, and then the batch's expiry.
Waiting for the verdicts did not help: 6 of 12 still failed with stalls. For the hint we first took more turns, which did not help, and then a link of 500 ms, which failed every time.
So over such a link a loop that prints and makes files gets no hint. We left that.

**Not explained.** Three tests ran out of time on stalling programs at loads of 240 to 450: the build under thousands of rollbacks, the 3,000 racing creations, and twenty commands behind a cut link.
Labs took up to twenty times as long to start then, so we take that for slowness. Nobody saw them hang.

## Second readings

Each probe ran on the real programs, and was compared with local disk or the plain mount.

| Change | What it assumes | Tried | Found |
|---|---|---|---|
| A splice recalls mapped copies, and uses an inherited file's own descriptor | The job's caches hear of a write that the kernel has made | 12 programs on each kind of descriptor: five mappings, held writes, an open reader, truncation, removal, appending, threads | Nothing. Threads lose bytes on Linux, and lost none in a job |
| A held local change waits for a relayed copy | Whatever destroys is a mutation, or goes through `spare_original()` | 14 ways to destroy, in 4 places, of an old file and of one whose creation is held | The original stayed in all 112 |
| No removed folder's name from a wrong guess | Each move is noted by the process that made it | Exchange, replacement, a moved parent, a refused move and 300 moves, with and without wrong guesses | Nothing |
| No predicted time is compared | A look that cannot be repeated waits or goes back | Reading only | It only turns comparisons into waits |
| An `open` in `/proc` is repeated after a rollback | The walk then gives another real pid, or the call would repeat for ever | 11 failing opens of a child, a thread, a parent, itself, a zombie and a reaped child | No loop. For a zombie, two get another errno than on Linux: writing `fd`, and `exe` with `O_NOFOLLOW` |

**These changes were read a second time,** and found as strict but for two. Healing the two writers' links in turn ends their contention, so a case must also heal both at once. And the hint's test gave up a workload for which
the product gives no hint over a slow link, which belongs in the known issues. Both have been done.
The later changes to `F_GETLK` were read too, but not run. The second look is the same as the first, and depends on the taker as that does.
