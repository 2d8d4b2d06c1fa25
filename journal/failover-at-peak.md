# Where a failover's time goes at peak

**The problem.** With the servers at 70% of their limit, a fault of the sequencer should stall clients for 0.5 s, keep no batch for over 1.5 s, and leave no backlog after 3 s.
[Earlier runs](crowds.md) had 2 to 7 s for the slowest batch, and 11 to 25 s on busy hosts.

**How it was measured.** `bench/peak_failover.py`, with one core for each server and its etcd member, and one for the load. The machine had a load of 60 to 130 from other work, so **these are no timings**:
runs of one build differ twofold. The small load's limit was 83,000 to 94,000 operations a second from 600 clients, and that of builds about 1,100,000. "Before" is 7e1ed7d7.
The servers also became cheaper between that and the final figures, for other reasons.

## The trace

One run each, at 45,000 a second. Seconds after the fault.

| | Kill, before | Pause, before | Cut, before | Kill, after |
|---|---|---|---|---|
| The peers notice | 0.04 | 0.34 | 0.34 | 0.03 |
| etcd has a leader, and the successor its office | 0.32 | 0.37 | 0.38 | 0.35 |
| Clients can have a verdict: two and a half round trips later, by the code | 0.47 | 0.52 | 0.53 | 0.50 |
| The predecessor's holds are waited out, by the code | **0.67** | **0.72** | **0.73** | 0.36 |
| Verdicts come at the offered rate | 0.80 | **1.25** | **1.15** | 0.65 |
| The backlog has gone | 1.80 | **3.65** | 3.00 | 0.90 |

The log showed what the rate did not. Within 0.1 s of a kill, **clients hung up on the two healthy followers**, and then dialled them again. Followers also turned away any reader while there was no sequencer.
A handshake costs a server 1 to 2 ms, so the crowd's came to more than the backlog did. After a cut, clients also dialled the server that had just resigned.

## What each change gained

| Kill at 45,000 a second, one run each, in turn | Stall | Slowest batch | Backlog gone |
|---|---|---|---|
| Before | 0.73 | 1.66 | 1.95 |
| Connections to followers outlast the failover, and followers hold their readers | 0.56 | 1.12 | 1.30 |
| And holds are waited out from the last roll call | 0.50 | 0.95 | 0.90 |

| Cut at 55,000 a second, three runs each | Stall | Slowest batch |
|---|---|---|
| The server that has resigned is dialled at once | 0.60, 0.64, 0.98 | 2.19, 2.15, 1.69 |
| It is dialled 5 to 10 s later | 0.70, 0.67, 0.56 | 1.39, 1.42, 1.21 |

Three changes were not measured by themselves:

- A stream sends nothing behind a dated batch until that is judged, since a new sequencer refuses its predecessor's dates.
- A new sequencer with many streams faults in its tables of reads while it waits for the first clients. It had asked for huge pages before the tables existed, which did nothing.
- A member of etcd that times out again is avoided for up to 32 s. With a slow disk, each try after 2 s stalled every commit for 0.2 s.

## All together

| The sequencer is | Load | Stall: before; after | Slowest batch: before; after | Backlog gone: before; after |
|---|---|---|---|---|
| killed | Small, 55,000 | 0.69, 0.54, 0.49; 0.23, 0.51, 0.53, 0.41 | 2.06, 2.83, 2.15; 1.28, 1.23, 0.90, 0.86 | 2.7, 3.3, 2.8; 1.3, 1.3, 0.8, 0.8 |
| paused | | 0.84, 0.77, 0.77; 0.57, 0.50, 0.51, 0.67 | 2.15, 2.24, 2.47; 1.47, 1.42, 0.95, 1.87 | 2.6, 3.3, 3.2; 4.4, 1.6, 1.5, 4.5 |
| cut off from its peers | | 1.04, 1.49, 0.97; 0.70, 0.67, 0.56 | 4.56, 2.89, 4.05; 1.39, 1.42, 1.21 | over 5, 4.6, over 5; 1.7, 4.7, 1.2 |
| slow to sync, 300 ms | | after: 0.03 | 0.27 | none |
| the same, with its etcd member | | after: 0.21 | 0.44 | 4.6 |
| killed | 30 builds, 800,000 | 1.00, 0.61; 0.69, 0.66 | 2.15, 1.56; 1.03, 1.66 | over 5, 2.0; 1.0, 1.6 |
| paused | | 0.68, 0.75; 0.68, 0.78 | 2.24, 1.56; 1.80, 1.36 | 4.4, 1.2; 1.9, 1.7 |
| cut off | | after: 0.81 | 2.02 | 1.8 |
| slow to sync; with its etcd member | | after: 0.07; 0.22 | 0.38; 0.35 | none; 2.5 |

Of the kills and pauses, only the last small one of each has the late dialling. "Backlog gone" is the last moment with a tenth of a second's work more than usual, so one hiccup of the machine sets it.
A stall can be divided by repeated verdicts, as in the 0.23. A disk that is short of bandwidth, and not only slow to sync, was not measured.

## Holds and leases

| Option | |
|---|---|
| A shorter hold | It must cover the round trip, or a job asks twice |
| The sequencer grants holds only while its polls are answered | That rests on its own clock, which stands still while its machine is paused |
| **Every confirmation includes a majority's roll call, and the successor asks them how long ago that was** | Chosen. It rests on the same clocks as before: the client's, and one that does not run fast |

etcd is asked only after the roll call, and not beside it. Otherwise a peer would have to refuse an old epoch, and remember that through a restart.
The price is one more message for each round while a server is down, and that a sequencer which reaches etcd but no majority of its peers confirms nothing. It used to resign within 1.2 s anyway.
With the wait planted out, the test of a quick election read a stale file.

## The 11 to 25 s

Those runs offered 200,000 a second to servers that confirmed 220,000 at best, and four of the six were behind before the kill. A stall of *s* at a load of *ρ* takes *sρ*/(1 − *ρ*) to drain, which is 7 s for 0.7 s at 91%.
Handshakes, and fetches on the sequencer, then took more than the 9% that were spare. At 72,000 a second, about 85%, the old servers' backlog here also lasted until the load ended, with a slowest batch of 4.1 s.
**So did that of the new ones in one run of two,** with 8.3 s. The other drained in 3.4 s, with 2.6. We think that the machine took the spare time, as those hosts did, but did not show it. [Later runs on separate machines](builds-on-separate-machines.md#a-kill-at-70-of-the-limit) bear that out.

## Wrong guesses

- *After a reconnect, clients should begin with a small window.* At 600 clients, a window of three gave slowest batches of 1.60 and 1.47 s, against 1.56 and 1.47 without. At 100 clients it gave 3.07 and 2.06, against 1.91 and 1.76:
  three batches in a round trip are less than each of those offers. Skipped batches are cheap. It is removed.

## What stands in the way

| | Seconds | What would lower it |
|---|---|---|
| etcd's election, and noticing a pause | 0.2 to 0.4 | A shorter `failure_timeout`, at the price of slack |
| The news, `Hello` and the first batch | 0.15 at 60 ms | A `Hello` that waits on each follower |
| A build's dated batch fails once, and its rows are not in the new sequencer's cache | About 0.2 | Followers see no guesses, so they cannot know which rows to keep |
| Read leases, for a change to a shared file | Until 0.6 | A shorter term |

So the stall's floor is about the bar itself, and above it for builds.

## A job that is alone is still rolled back

A new sequencer takes everything to have been read until it took office (known22). Counting leases from the failure narrows that by 0.3 s. The cure that we considered is a row which says that only one stream has read the volume lately.
It must be rewritten, and saved, before any other stream's read is answered, so each first command in a quiet volume would wait for a commit. It would not help once one colleague works in the volume. That is a daily cost for a yearly rollback, and was not built.
