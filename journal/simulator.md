# Simulating the servers and a job

Fault tests on real processes try a few schedules a second, and cannot repeat one.
[docs/simulator.md](../docs/internals/simulator.md) says what we built instead. This is why, and how we know that it can fail.

## Where to cut a job

The plan was to drive the journal, overlay and rollback from small state machines. But most of the reasoning about
dependencies lies in the runtime's calls, and the machines would have been a second copy of it. So the cut is at the
kernel: the runtime has no libc and makes every system call through one function. Processes are stacks that take turns
at one address, and `clone` copies the stack and the runtime's private state. The shipped code needed one `#ifdef` and
one class's methods moved out of a header. We did not build the other way.

There are two programs because the server and the job each have a `Change`, a `Key` and a `Table` in one namespace. A
run of both together would also be slower, and they meet only in batches and verdicts.

## Judging

For the servers, the log already gives the order of all changes, so the judge need not search. A job's processes race,
so there it must. The search's strength decided whether a failure meant anything:

| The search | Seeds on which it gave up on the unchanged system |
|---|---|
| In order of completion, a million states | 39 of 5,000, mostly on the first bug below; the run took five minutes |
| Calls that nobody else can notice go first; the journal's order as a hint | 6 of 5,000 |
| The same for a descriptor that is not shared; a mistake in the model mended | 15 of 15,000 |
| The hint taken when the call acts, not when it returns; a second order to try | 12 of 50,000 |
| Each `open` names the inode that it got | 1 of 100,000 |

The last did most, and made the check stricter too: before, a wrong guess by the search about which file was opened
showed only hundreds of calls later. The remaining seed had a read through a shared description overlap a write and a
seek. Reading again whenever the file has changed would cure that, but could starve a reader beside a busy writer, so we
left it at first: [offsets](offsets.md) has the cure.

## What they found

In the servers and the session, nothing. The first alarm was the judge's own: it counted pings to a deposed sequencer as
signs of life. In a job, two ways for `flock` to report `EAGAIN` that no waiting run explains:

1. **A refusal was given to a later call** (about 1 seed in 80). The process went back to its checkpoint, and got the
   remembered error at its next try, although by then it could have seen that the lock was free. It now asks again, and
   waits.
2. **A refusal rested on a batch that had failed** (1 seed in 100,000, after that fix). The process appended to a file
   and was refused the lock in one batch. The append was sent again, and landed after what the holder wrote once it had
   let go. A refusal now stands only if the process had nothing unconfirmed. Thinking it over showed a third way, which
   no seed had found: the lock in the way may be a sibling's in the same batch, and be undone. That is closed too.

A refused change so costs up to two more round trips, unless its lock is already hot.

They missed one that an independent audit found on real programs: a version that the overlay predicted was taken for the
server's. Our programs never read after `fstat`. With that added, the old code still passed 20,000 seeds; once a quarter
of the seeds had everybody at one log, it failed 19 of 10,000.

**A signal to a process that was exiting** (seed 8249 of 10,000, reported as "the search gave up"). An exit under a guess first
moves its pending signals into the job's memory, since it may be undone. A sibling's `kill` just after that went to a real
process that never looked again, and the rollback brought the target back without it. A sender now sees that its target is on
its way out, and leaves the signal with the checkpoint. With that alone changed, the seed runs as before up to the rollback,
and then passes.

## Planted bugs

Each was put in alone, run on the first 400 or 600 seeds, and taken out. A `+` means that the run was stopped after
12 s. The job's figures are from before its programs listed folders or shared a busy log.

| In the servers or the session | Seeds that fail, of 400 |
|---|---|
| An answer before the commit | 388 |
| An answer does not wait for the entry that it read | 229 |
| A retry applied twice | 318 |
| An absent name not validated | 398 |
| A failed batch keeps its changes | 397 |
| A batch's predecessor not checked | 399 |
| A replaced connection is still heard | 13 |
| A deposed sequencer answers (planted in the simulated log's `confirm`) | 9 |
| A fenced stream goes on | 77 |
| Locks lapse early | 278 |
| An urgent batch overtakes its stream's bulk one | 65 |
| The end of a stream is not sent again | 279 |

| In a job | Seeds that fail, of 600 |
|---|---|
| Output released early | 547 |
| A dependency through a pipe dropped | 22 |
| A dependency through an exit status dropped | 88+ |
| A dependency through the overlay dropped (the server catches most) | 2 |
| Bystanders rolled back | 111 |
| An absent name not guessed | 81+ |
| A seek not undone | 17 |
| A pipe's read not undone | 77+ |
| A checkpoint serves after its effect was seen | 50 |
| A checkpoint serves after its effect went into a batch | 166 |
| A buffer leaked | 599 |
| No wake-up at a pipe's end | 66 |
| An unlock not undone | 0; 13 of 6,000 |

Two went unnoticed at first, and both showed a defect in the simulators. The simulated server closed a replaced
connection at once, so hardly any late batch reached the sequencer. And the check on bystanders looked up the process
that was being killed after the supervisor had forgotten it, so it could not fail at all.

## Counts of the long runs

Seeds 1 to 100,000 of `simulate-servers`, on the source of 0.1 (`36d33a7`), and 1 to 50,000 of `simulate-job`, during the work
on 0.2. None failed. The job's seeds are those whose earlier failures were fixed, so others may yet fail, as [some did](bugs/rare-seeds-of-the-job-simulator-fail.md).

| simulate-servers | | simulate-job | |
|---|---|---|---|
| Steps submitted | 241,872,058 | Calls made | 9,505,229 |
| Batches passed | 21,733,308 | Calls that stood, and were explained | 6,784,109 |
| Batches failed | 6,057,485 | Guesses and changes | 4,439,917 |
| Batches skipped | 11,780,764 | Changes by the colleague | 413,731 |
| Batches recognised as repeats | 775,695 | Checkpoints | 1,553,886 |
| Batches from replaced connections | 321,202 | Rollbacks | 100,860 |
| Elections | 547,871 | Processes rolled back | 227,302 |
| Appends lost to an election | 223,333 | Contended facts asked of the server | 143,764 |
| Server crashes | 312,641 | Clones refused | 56,791 |
| Faults of a connection | 1,265,250 | Writes merged | 42,683 |
| Streams that lost their locks | 70,753 | Writes to dead temporary files left out | 916 |

Later runs, in which none failed: 120,000 seeds of `simulate-job` (40,000 from 300,001, 60,000 from 2,000,001 and 20,000 from 4,000,001),
100,000 of `simulate-servers` from 1,000,001, and 20,000 from 3,000,001 of each of the other three, and of `simulate-servers` with leases.

## The cap's count at the end

Seed 7324113 failed with "the cap's count is off", and the simulator was wrong. It allowed the journal less than 1 KiB at the end, as room for the last batch boundary. But a colleague's warning closes a batch
even while a slow reader takes the last output, and the supervisor does not stay to release an empty one. Nine of those made 1,280 bytes.
The bound is gone. Every record that is left must now be a boundary, and the count must be their size to the byte, so a leak of a few bytes fails too.
