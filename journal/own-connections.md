# A TCP connection within a job is a channel from its connect to its close

It carries on from [channels-with-addresses](channels-with-addresses.md). Times are single runs over 60 ms, on four cores of a busy machine.

## The problem

Only the bytes between the accept and the first close were the job's. Two costs followed.

- **Each close turned the connection real and began a turn.** Database workers that call their own server took 1,227 turns for 1,410 connections, though no outsider could see any of them.
- **The first write waited for the accept,** for up to 200 ms by a timer. In an event loop that calls itself, only the waiting thread could make that accept. A process with threads then slept for 2 s, since a wait that had yielded to other threads forgot that it was to be brief.

## What was built

| Change | Why it is exact |
|---|---|
| Both directions exist from the connect on, and the accept only attaches its end. The offer, its timer and `is_slow_to_accept` are gone | The connecting end cannot tell whether it has been accepted. Whatever may keep the job from accepting turns the queue real: the listener's close, its shutdown, an uncommon option, a hand-over |
| An orderly close or shutdown is an undoable step, as for a socket pair | The supervisor has a copy of each real end. While the listener holds the port, an outsider can tell only by `/proc/net/tcp`. Without a listener the close is still a barrier |
| The supervisor sends both FINs once both closes are confirmed, in the job's order | The end that was first keeps its port, as in the kernel. A `bind` waits for that |
| A reset, a write to a closed peer and a close before the accept turn the connection real | They are not imitated |

| Flow | Before | After |
|---|---|---|
| Node calls its own server ten times | 20.5 s (from the trial that found it) | 0.27 s |
| Four workers make 25 calls each, and write a file on the share after each | 8.0 s, 88 turns | 2.4 s, no turns |

## What went wrong

A test that runs random steps on a connection, in a job and on local disk, found the first two in seconds.

- A client sent, and closed before the accept. Its pipe was freed with its only end, before the supervisor had moved the bytes into the kernel, **so the bytes were lost**. Such an end now stays until the connection is real.
- An accept returned a kernel socket while its peer's bytes were still on their way there. It now waits for them.
- A listener was closed before the supervisor sent a queued client's bytes. The send failed, and took the client's `ECONNRESET` with it. The supervisor now looks first.

## The connect and the accept

Each still waited for its own process's guesses, so a worker that called once for each change to the share paid a round trip a call: 7.4 s of waits in the second row, shared among five processes. We designed three ways round that, and built none of them.

| Option | Why not |
|---|---|
| Queue the connection in the job's memory, and connect for real only when it turns real | An accepted connection turns real often, as at 64 KiB. Its real ends can be made only through the listener's queue, where an outsider may be ahead. That outsider then needs a second queue, which cannot be given back if the listener is handed over. [Three attempts](bugs/queued-connection-that-turned-real.md) failed there |
| Connect and accept for real at once, and undo by `connect(AF_UNSPEC)` | An undone connect stays in the kernel's queue and makes the listener readable. Removing it takes an accept, which may take an outsider's connection instead |
| Mirror: the supervisor connects and accepts for real as each step is confirmed, and an outsider who has got ahead is a failed effect | The most promising. It still needs the second queue for the instant between its check of the queue and its connect. The listener must also become a member of the job's own `epoll` sets, or each event there waits. We estimate 500 lines, and a simulator with sockets |

What we built later is a fourth: **the connecting process also accepts.** Under the job's lock it connects for real, and takes the far end at once from the supervisor's copy of the listener. The queue is then in the job's memory, and both real ends exist from the start.

| Difficulty | Answer |
|---|---|
| An undone connect | Nothing of it is in the kernel's queue. Its socket must be younger than the last checkpoint, so the rollback closes it. Otherwise the call waits first |
| An accepted connection turns real | In place, as before. It needs no listener |
| An outsider is ahead in the kernel's queue | The job's connect then goes there too, and waits. The job's queue is served first, so the order holds |
| An outsider comes between the check and the accept | The queue's length tells, before anything is accepted. The job resets its own connection, the listener turns real, and the next accept drops that one |
| The listener turns real with a queue | The supervisor connects each socket again from its own port, with the backlog raised meanwhile. That is where the three attempts failed, and their tests pass. It has all the descriptors already, and TCP has no credentials |
| `epoll` | The listener is a channel, so it is an interest like a pipe. With `EPOLLET` the first outsider turns it real |

Making the connection was not enough. Python's `settimeout` before the connect, `TCP_NODELAY` after it and `SO_ERROR` each waited too.

| Flow | Before | After | Local |
|---|---|---|---|
| A package of 40 files under `fakeroot-tcp`, where each command connects once | About half of 21 s | 0.7 s | 0.14 s |

**Our wrong guess** was that the order between the two queues needed no care. A client with a timeout goes to the kernel's queue, and if the listener then turned real, older connections were put behind it. Such a client now waits for the job's queue to empty.

An outsider's connection could still overtake in that way. Nothing can put a connection in front of another in the kernel's queue, so the supervisor now keeps the job's far ends, and the next accepts fetch those first. The outsider keeps the listener readable meanwhile. A listener that is passed on in that state ends the job (listener2).
If the queue is empty, a socket filter keeps outsiders out while the job's connections move. That filter showed another mistake: `bind` refuses a port that other connections share, so a moved connection could get a new one. `IP_LOCAL_PORT_RANGE` now chooses it, and before Linux 6.3 the socket is bound before its first connect.

The connections of a listener that has turned real are the kernel's, bytes and all. Before, their bytes stayed in the job.
