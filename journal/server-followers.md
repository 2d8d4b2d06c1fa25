# Reading from followers

At first a follower served only the blocks of large files, which are true for ever. Everything else came from the
sequencer, so added servers took almost nothing off it; and a follower that lagged checked old permissions.

## Stale, or current?

A stale fetch would only cost a job a wrong guess. But the plain mount takes a fetch as the truth, and a permission must
never be stale. So a follower's answer is as good as the sequencer's: it finds out how far the log reaches, after the
request arrived, and applies that much first. One mechanism, `Log::catch_up`, then serves every read on every server,
and the special case for blocks is gone.

That was not yet enough. A follower can apply an entry before the sequencer has, so one client could see a write there,
and another miss it afterwards at the sequencer. This was found by reasoning, not by a test. The sequencer's
confirmation already asks every server, so it now learns their positions too, and its fetches wait for the highest.

| How the follower finds the end of the log | A fetch over 60 ms at 200,000/s, median |
|---|---|
| A linearizable read of etcd every 10 ms; nine servers | 96 ms |
| Asking the sequencer, between rounds of applying; three servers | 98 ms |
| **Asking the sequencer, on a thread of its own**; three, and nine | 77 to 85 ms, and 90 |

Each read of etcd makes its leader send a heartbeat to every member, so with nine servers the cost grows as a square:
the members of the eight followers took 0.7 to 0.95 of a core each, and 0.5 to 0.8 afterwards. The runs were on
different machines.

A fetch from a follower is still some 10 to 20 ms slower, which a lone engineer's cold build should not pay. So the
sequencer sends clients away only once it has 64 connections, and a small site never uses this path.

## The change stream

A follower has only rows, which do not say who made a change or what a folder's version was before. Rather than have it
guess, the sequencer puts its description of each batch in the log, as a row that no store keeps. Every server, the
sequencer too, now feeds its stream from the log, so there is one path. A client remembers what it watches, subscribes
at the follower, and leaves the sequencer's stream only once the follower has answered; so it hears a few changes twice,
and misses none.

A revocation now takes effect just *before* its entry is applied. Otherwise a follower's stream could, for an instant,
show a revoked user something that was saved afterwards.

## The second connection

At first every client dialled its follower within 2 s of its welcome. 2,400 handshakes then took three cores of each
follower, on the threads that also answer fetches. The delay now grows with the crowd, by 4 ms for each connection.
Using the idle connection that a client already has to each server would save the handshake; it was not built, because
that connection must be ready for a `Hello` the moment its server takes over.

## The stream of a follower that lags

Revoking before applying was not enough. A follower that had been paused went through the log piece by piece, and told a
revoked user of every change that came before the revocation. The stream now calls `Log::catch_up` before each round in
which it has something to tell, as a fetch does.
