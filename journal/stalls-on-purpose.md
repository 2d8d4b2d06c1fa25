# Stalls on purpose

**The problem.** Of four whole runs of the same programs, three had two failures each, and one of those refused a submission. Five different tests failed, and only one did so twice. So the
causes were many and each rare, and mending those that had shown would not have made the next run much safer. One of them had passed 168 repeats.

| Way to find them | Result |
|---|---|
| Run the suite again, at a load of 150 to 200 | 2 failures in 13 minutes, and 6 in 15 |
| [Loops on many machines](chance-failures.md) | Worked for 565 tests, with hundreds of runs. There are now 3,900 |
| Lower priority for one part of a lab | Not tried: each session is a scheduling group of its own here, so `nice` does nothing between them |
| `SIGSTOP` at random | Not tried: jobs and tests can see it, and a stopped process is not one that waits for a core |
| **Programs that stall themselves** | Chosen. Of the 60 tests in the file of a known chance failure, exactly its three cases failed, at the first try |

## The design

`./dev shake` links the programs again with `--wrap`, so the product's source has no hook. A job's process stalls for up to 50 ms before one call in four while it is ahead of the servers, which is where the
windows are, and before one in 150 otherwise. The event loops of the supervisor, daemon and server stall after one wake-up in eight. Each process has a budget of a tenth of its time. A stalled thread yields and does not sleep,
since the harness takes sleep for rest. The test itself is late by up to 150 ms after two steps in five.

It stalls only between calls, so it misses a race inside one.

## What it found

The first run, of the 2,900 shortest system tests, had 28 failures, not counting five that lacked programs. The second, of 3,500 and with late tests, had 6. An ordinary run under load then failed in three of the very cases that the first had named.

Two causes were in the product:

| Seen | Cause | Now |
|---|---|---|
| **A loss.** Under `--relay-output`, `cat x; rm x` on local disk removed the original while its copy was only in the supervisor's memory | A held change to the share waited for a slow reader, and so did a direct local one, but not a held local one. The tests started Python in between, by when nothing was held any more | All three wait. The new test's 8 cases all failed before |
| A job with no outsider about was rolled back, since "x was changed" | A file with a held rename takes its status from the overlay, which kept the predicted time of a write that the kernel had since stamped | Such a look waits. 3 rollbacks in the new test before, and none now |

Ordinary runs gave four more, beside [doubled signals](unlogged-signals.md):

- **A large file's neighbours were not fetched.** A job relies on a file from its `open`. If its batch closed before the first read missed, the use earned no credit. Whichever comes second now does.
- **`/proc/PID/comm` of a living child gave `ENOENT`**, once. The walk checked that the child still had that real pid, but a failure of the `open` after it was passed on unchecked. That is from reading: no test forces it.
- **The end of the log was kept for an absent server that it no longer reached.** We first called the test wrong, and allowed it that megabyte. With packs the megabyte pins a whole pack, and two tests failed in one run.
  The sequencer now gives such a server up, and the tests ask for an empty folder again. A successor does not know that, and keeps the end until the limit is next passed.
- **The office's cache lacked the last blocks of a long answer.** They are passed on from the client's cache, to which the new block writer had not yet written them. A client with an office does not use that thread.

In the rest the test was wrong, mostly because a guess had to stay open for longer than a round trip of 20 to 60 ms. `run_ahead()` now cuts the link for that stretch, which is stricter, and is how the loss came to light. Four asked for more
than is promised: an order between a title and a program's output, `ELOOP` from a folder that had rightly been opened, a volume known to a wiped server, and a colleague's file still absent.
`await_rest()` took a job for at rest while its daemon only waited for a core.

**Wrong guesses.** We expected a hundred fragile tests, since there are 568 sleeps. There were about fifteen, and no sleep was to blame. For a commit that was not cut short we blamed a woken etcd member,
but that is killed with its server. More likely the job's read had been confirmed by itself, ahead of its write.

## What still failed under it

`test_a_batch_waits_for_a_temporary_file_to_die` and `test_explain_suggests_the_line_to_add` need a job to be quick in at least one of 30 and 10 tries. With stalls it never is. Neither had failed without, and both have [since been changed](races-of-jobs-files.md).

## A second reading

It found each changed test as strict about what is promised. The guarded file must still never be absent, and no test that looks for the absence of the outage's notice has that filtered away.

## Stalls of event loops were not enough

The next run that counted failed two more tests, after two clean runs of nearly the same source. Both failed late in the run, on an almost idle machine, where the test overtook a poll of 100 ms.
Load hides that kind, and so did our plug-in, which made every test late. Both were bugs in the product: see the races of [servers](races-of-servers.md) and of [volumes](races-of-volumes.md).

So half of the tests are now never late. And each server and daemon draws one in eight of the places where it wakes, and one in thirty of those where it unlocks, and is slow there, by up to 120 and 10 ms.
We ran the system tests in random order for 90 minutes, at loads of 80 to 450 on 32 cores:

| Programs | Runs of a test | Failures | Of what kind |
|---|---|---|---|
| Plain | 6,476 | 9 | Two were servers that a job of another lab had killed by a stale pid. Six came within five minutes, at loads over 230 |
| Slow places, with a budget for each thread | 3,470 | 29 | Mostly time-outs of our own making. The mount's threads take a writer's calls in turn, so every call was delayed, and it wrote 0.2 to 1.4 MB/s |
| Slow places, with one budget for the process | 6,874 | 9 | Three were races in the product, and three in tests |

**What we learnt.**

- Repetition is too dear. A test takes about a second of processor time at the median, so the whole hunt was under five passes. It cannot show that a failure in a hundred runs is gone.
  Reading each test for what it assumes, and then widening that one window, found most of the causes: see also [the mount](races-of-the-mount.md) and [processes](races-of-processes.md).
- Labs are not as separate as they look. They share process ids, the table of mounts, `sync`, and `/proc`, in which each daemon read another test's seven million descriptors.
  A whole run of CI beside the hunt, at a load of 330, failed seven long tests on their time limits. No limit was raised.
- After the stray kill we traced every `kill`, fork and exit of 670 tests of jobs and the mount with `perf record`. No signal went to a pid that had been dead for over 0.15 s, or to another worker's process.
  Two tests with pid namespaces of their own could not be judged so.

The tail is not gone. Of two whole runs on the release's source, one passed and one failed two tests that the hunt had never caught. Both are listed as open bugs, with no fix tried, and their tests may now fail.
A process's name read as `ah` (comm1), probably a read in the middle of the change from `sh` to a name of the runtime's. And an upload of 14 MiB took 21.3 on the wire (upload1).
