# Checkpoints of large processes

**The problem.** A checkpoint was charged as if every page had been copied, so a process of over half the cap could have
none. It waited at every call that guessed: a Python process of 3 GiB paid 104 round trips for 20 reads and writes.

| Option | Outcome |
|---|---|
| Keep one old checkpoint, replay the calls since, and suppress output that has left | Not built. A program reads the clock, random numbers and its other threads without a call, so no replay can be proved exact, and after a divergence there is nowhere to go back to |
| Copy only the pages that changed since the last checkpoint | Not built again. It [tied with forks](cheaper-checkpoints.md) for small processes, and for a large one finding those pages walks the same page tables that a fork copies |
| Put the heap in huge pages | Not built. See below |
| Charge for the pages that really are copied, and fork only when that beats waiting | Chosen: `run/state/large_checkpoints.h` |

**Huge pages.** A fork of 3 GiB took 85 to 96 ms, and 10 ms in huge pages. But a store to a shared huge page splits it.
After stores to one page in a hundred the next fork took 26 ms, and those stores cost 31 to 45 ms against 21 to 23. The gain
wears off, and it would change how much memory the program uses.

**The meter.** The supervisor reads the process's count of faults every 20 ms, and charges a page for each, and for what it
has freed. At the cap the process is stopped until it is committed, even if it makes no call. So a fork no longer threatens
to double the memory of a simulator: it adds the cap, and what is copied between two readings. A process that frees
gigabytes at once, as at its exit, is charged for them at once, and can pass the cap by that much.

**When to fork** is a question of renting or buying. A wait costs a round trip. A fork costs what the last one took, and a
fault for each page that is stored to afterwards. The process waits until its recent guesses have cost as much as a fork.

Seconds over 60 ms, one run each on a machine with twice as much to run as it had cores. A step reads a file, writes one and
prints a line; on local disk the 1,000 steps took 1.9 s just then, as the disk was busy too.

| | 1,000 steps | 10 steps, 0.25 s apart (2.5 on local disk) |
|---|---|---|
| 3 GiB | 0.28 | 4.2 |
| 20 GiB | 1.35 | 5.0 |

`stalls.py` now counts 1.7 to 3.5 round trips. A large process that guesses only now and then still pays a few round trips
or a fork each time, whichever is less. Read leases spare it those for what it only reads.

## Threads

A thread that is in a call which the world can see bars a checkpoint, since a rollback would lose its result. We had taken
such calls for rare and long. In `go build` they were frequent and short: 781 guesses of other threads went without a
clone, each holding up the whole process, for 21 s in all. Such a thread now steps aside for up to 5 ms first, and that wait
fell to 0.2 s.

**Not built.** A process that still cannot be cloned, and a `vfork` child that waits for a verdict, hold up the other
threads meanwhile. Their records would be undone with the call, and their memory would not.
