# Choosing a sequencer, and how long clients wait for one

**The problem.** etcd agrees on the log, but something must pick the one server that checks guesses, notice within half
a second that it has gone, and not be fooled by a machine that is merely busy.

## Options

None of the rejected ones was built; they lost on paper.

- **An etcd lease.** Its shortest life is about two seconds, which is the whole budget.
- **The sequencer is whoever sits beside etcd's leader.** One failure detector, and the shortest path to a commit. But a
  slow fsync makes etcd hold an election, which would then disconnect every client; and it says nothing when the etcd is
  somebody else's.
- **Chosen: servers poll each other, and claim the office by a compare-and-swap.** A claim needs a majority that hear no
  sequencer, so one deaf server cannot depose a working one. The server beside etcd's leader may claim at once and the
  others 0.9 s later, which keeps the second option's short path. If etcd elects a leader elsewhere, etcd's leadership
  moves back and clients notice nothing. Silence is counted in the observer's own ticks, so a server that was itself
  paused accuses nobody. None of this is needed for safety, which rests on the epoch in each transaction.

## Stalls

The longest gap between acknowledgements at a client 60 ms away, which includes its own round trips. Without a fault the
gap is 0.07 s.

On four separate machines of 2 cores (tunnelled network, so slower than a real one), with 32 threads writing files of up
to 300 KB through the mount. Every gap is listed. All 10,983 acknowledged writes were found afterwards, once each, and
no call failed.

| The sequencer is | Seconds |
|---|---|
| killed | 0.56, 0.56, 0.64 |
| paused | 0.54, 0.56, 0.86 |
| cut off from everybody | 0.88 (then 0.25), 0.69 |
| cut off from the servers but not from the client | 0.83, 0.61, 0.69 |
| (a follower is cut off) | none over 0.25 |

On one machine of 32 cores at a load of about 50, under `ahead run` (`./dev bench failover`, 12 of each):

| The sequencer is | Median | Worst |
|---|---|---|
| killed | 0.61 | 0.84 |
| paused | 0.57 | 0.68 |
| cut off | 0.57 | 0.86 |

The bar of 2 s is met; the design figure of 0.5 s is just missed. On separate machines the servers took 0.30 to 0.53 s
from a kill or pause to a new sequencer, nearly all of it etcd's election at a timeout of 300 ms; the rest is the
client's two round trips to find it and resend. A shorter `failure_timeout` would close the gap at the cost of slack,
and was not tried.

**False failovers:** none in 60 s with the three servers, the client and 32 processes that compress and write all
confined to 2 cores (`./dev bench saturation`). On the separate machines a 2 GiB write made peers report each other
silent a few times, and the sequencer stayed.

## A disk that hangs

The thread that answers polls touches no disk, so a sequencer whose disk hung looked well. Small writes went on, through
the other members of etcd. But an independent audit froze the file system under writes of 3 MB, and everybody waited
until it thawed: a parcel counts only once the sequencer has it too.

| Option | |
|---|---|
| Commit once any majority holds the parcel | Not built. It is as safe, but the blocked writes pile up, and the store stops soon after |
| Resign after a fixed time | Not built. If every disk is slow, each new sequencer would begin the same large entry again, for ever |
| **Resign when another server's disk has done it, and ours has had 3 s more than four times as long** | Built. The server does not stand again until that write has returned |

The wait is long on purpose: a shorter one would depose a sequencer for one slow `fsync`. A hung store had been given
20 s, and now gets 5 while another server's is ahead. With `fdatasync` made to hang under such writes, one run each:

| What hangs | The writer's longest wait before, s | After, s |
|---|---|---|
| The whole disk | As long as the hang | 4.1 |
| Only the store, once its write buffers are full | Up to 20, by the code | 6.2 |

The audit's frozen file system then gave 3.4 and 6.3 s. With about a second for each `fdatasync` on every server, a
write of 40 MB deposed nobody. With two slow servers and one seven times as quick, the office moved twice and stayed
with the quick one.

## Confirming the epoch

Nothing may be checked or answered until the sequencer knows that it still is one. The design said: a linearizable read
of etcd. On the plain mount beside the servers that was most of every call.

A majority of peers could vouch instead, but then a new sequencer must first be acknowledged by a majority, the
acknowledgements must survive restarts, and the majorities of two rosters must overlap: a second consensus protocol.
Asking *all* the others needs none of that, since a successor is one of them and speaks for itself. If one is down or
slow, the read of etcd is still there.

| Median ms, 0 ms link, interleaved runs | `open` | `mkdir` | write 40 KB + `fsync` |
|---|---|---|---|
| etcd's read | 2.17 | 4.26 | 6.80 |
| **Roll call** | 1.17 | 3.26 | 5.77 |
| Roll call, and etcd's batch interval at 100 ms instead of 10 | 1.16 | 3.24 | 5.71 |

In a quieter minute one server gave 0.58, 1.00 and 1.66, and three with the roll call 0.88, 2.71 and 4.80. We had
guessed that etcd's frequent commits of its database delayed appends; they do not. With the confirmation taken out
altogether, `test_a_deposed_sequencer_confirms_nothing` reads a stale file and fails, as it should.

## Surprises

- A test failed once in CI because a client gave up without the servers' advice. A sequencer left with one peer that
  answered its polls, but whose member stayed out, kept office for 6 s, and nobody explains trouble while there is a
  sequencer. It now counts only peers that take part. With that mended the test still failed 1 run in 48: a ping that a
  paused server answered late had stretched the client's round trip, and with it the wait before a report, past its
  patience.
- Founding took 2.5 s. Members that start together each wait a second for every other one. They now take turns: 0.4 s.
- A sequencer whose own disk was full gave clients ENOSPC while two other disks were empty. It now resigns.
- Debian's RocksDB keeps its assertions, and aborts on writing to its own log file after that has failed once, so a full
  disk ended the server without a word. We first blamed closing the database. RocksDB now logs to standard error.
