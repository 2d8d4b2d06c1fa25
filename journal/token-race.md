# The race for a token

**The problem.** The incremental build took 1.19 to 1.24 times local, and missed its bar in three runs of five. Its
profile showed 10% more processor time, spread over forty items of under 1% each. We were about to start on those.

**How we knew better.** We first asked what each idea could gain at most, with switches that need not be safe, in random
order on 32 quiet cores. These are medians of eight builds, from the quietest of three such runs:

| | Time, s | Processor, s | Idle, s |
|---|---|---|---|
| Local disk | 1.88 | 33.6 | 26.2 |
| As it was | 2.37 | 37.4 | 37.4 |
| Checkpoints do not fork (unsafe: a bound) | 2.09 | 35.7 | 30.6 |
| Spent clones die only when cores are free | 2.36 | 37.5 | 35.8 |
| Cuts up to 400 ms apart | 2.31 | 37.1 | 36.5 |
| Libraries' data is mapped in one go | 2.31 | 36.0 | 36.5 |
| No huge pages for the job's memory | 2.26 | 36.9 | 34.9 |

Forks cost 0.28 s of the clock, but their processor time explains only 0.05 of it. The cores were *idle*. A trace of
the scheduler showed that nothing was waiting for them, either: there was no work to run.

`make` shares out its parallel jobs as bytes in a pipe. A `make` whose child has ended writes that token back, and
reads it again a few microseconds later, before a sleeper can wake. So on local disk tokens mostly stay where they are.
Ours took a checkpoint between the write and the read, since who has read a pipe may rest on a guess. That takes a
millisecond, and the token went to another `make`. That one started a second child, went back to searching its rules
for 70 ms, and held the token idle long after the child had ended. Besides, every sleeper that saw the token took a
checkpoint of its own to race for it.

**Options.** On 12 cores, two builds of each, counted until the last archive is made:

| | Idle, s | Forks |
|---|---|---|
| Local disk | 6.0, 5.6 | |
| As it was | 8.3, 7.8 | 1,997, 1,865 |
| Checkpoints do not fork | 2.9, 2.7 | |
| A reader keeps its place while it takes a checkpoint | 4.4, 5.3 | 1,654, 1,832 |
| Also, a reader that writes has 200 µs to take that back (**kept**) | 4.5, 4.3 | 1,447, 1,425 |
| The same with 1 ms | 4.6, 3.9 | 1,468, 1,415 |

Both rules only delay a process that was ready to sleep, so any outcome is one that the kernel allows. A call that may
not block sees the pipe as it is. One race in 64 is left open, or a process that spins on a token could starve the
rest. Nothing here knows `make`: a pipe with several readers is a queue of tokens in any program.

The acceptance check, alternating, on a host that took 6% of our processor time and slowed local builds by half:

| Incremental, times local | | | |
|---|---|---|---|
| Before (584f3eb) | 1.21, missed | 1.18 | 1.33, missed |
| After (0543274) | 1.11 | 1.14 | 1.20, missed |

In eleven later runs it took 1.05 to 1.18 times local, and met its bar in all.

**What we got wrong.** For a long time we profiled only where the processor's time went, and a profile cannot show
idleness. We had also guessed that the last of four rounds of blocks was to blame. And the first version waited on the
pipe's futex with a time limit, which hung five seeds of the simulator: its futexes never time out, so that a lost
wake-up shows. Nobody owes this waiter one, so it now sleeps plainly.
