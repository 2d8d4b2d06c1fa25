# A standby site

**The problem.** After the loss of the main site, the way back was last night's backup at 80 MB/s: two weeks for 100 TB. A copy that was bootstrapped elsewhere and its original would both take writes.
The targets are 5 s of lost writes, and a minute until work goes on. [The guide](../docs/operate/standby.md) and [the internals](../docs/internals/standby.md) say what was built.
Unless a figure is given, the options were weighed on paper and not built.

## What to send

| Option | For | Against |
|---|---|---|
| Differences of snapshots | The tools exist | It loses a minute. A restore renumbers inodes and drops each stream's last batch, so no client could go on |
| One group stretched over the sites | It loses nothing, and works today | A small `fsync` took 12 ms with 2 ms between the servers, and 116 ms with 30. With two sites, losing the one with the majority lost 253 of 544 saved lines. The guide has it for three near sites |
| **The log, and [a cut](cut.md) each second** | The rows are the same, so quotas, snapshots, revocations and streams come along | An entry must wait until every volume has its part of a cut |

A volume's move already copied a store, verified it and followed the log. That loop is now `Follower`, and both use it. The first plan had an outbox on each main server, which would have written all content twice.
The log on disk now keeps entries for a reader, so the feed is the last 64 MiB from memory and the rest from there.

## Who says that a cut is complete

The first plan had the standby's first group record each cut in etcd. But that etcd would hold nothing else, and its members need certificates that the main site's etcd accepts too.
That a majority holds a cut is a fact about disks, which stays true whoever finds it out. So any server may collect, two at once do no harm, and the standby runs no etcd until it is promoted. A promotion then is the bootstrap that recovery already had.

Two mistakes were found by reading, before any test:

- The collector told the main site of a cut as soon as it was complete. `ahead sync --standby` could then return, the collector die, and a promotion find only the cut before. The main site now hears of a cut once most servers have that on their disks.
- A log forgets what it was asked to keep when its server ends, and ignores a wish that it has outrun. With only the newest cut in memory, a restart of a single main server would have made the standby copy everything again. The wish is now a cut that the server's disk has, written at most every 5 s.

Cuts are ordered by their log positions and not by their times. A standby that is a minute behind must still reach some cut before that is forgotten, so twelve are kept, thinned out by age. The unit test shows the lag staying within three times the backlog's.

## Credentials that only read

A server's certificate is root on the share, and on etcd, which trusts the whole authority. Revoking the standby's until the promotion would not do: servers pass revocations on to clients, which keep them for good.
So it listens with a certificate that is valid for no outgoing connection, and dials with a user's. Whoever has its keys can still read everything, and can pose as a server to a client.

## Fencing

There is no witness, so a main site that is cut off from everybody goes on serving, and the operator's word is needed. "An old site that hears of a later one, from anybody" would let any user stop the share by claiming a number, so the claim is a certificate from the authority.
An old server that starts is refused by the new site as revoked, and takes that for the same news.

A client's link prefers the higher epoch, and a new group's epochs begin low. The site number is therefore the top of the epoch, which also keeps two sites' dates apart.

A change of sites first closed only most servers of each group, on the thought that the writ would end the rest. But closed servers still vote. One that was down during the closing came back, became the sequencer,
and saved a job's writes after the last cut, while the command said that everything had been handed over. Every server must now answer. A closing that is an entry of the log would lift that need.

## Clients that have seen a lost write

| Option | Against |
|---|---|
| Each link checks its own volume in its `Hello`, as after a bootstrap | A link to a whole volume would send a batch that follows from a write that is lost in another. So the `Pong` carries the whole cut, and the client judges all volumes at once |
| Drop the cache in the running daemon | The kernel's pages, open files, locks, leases, watches and every job hold versions that will be used again. Each would need its own way to forget |
| Exit, and let systemd start it | Not every daemon has systemd. Programs get `ENOTCONN` for seconds |
| **Execute itself again** | A program whose working directory is in the old mount must enter it again |

We thought that executing itself again was enough. But the first run of the drill failed on a `chdir` that met the dead mount in between. The old FUSE connection now stays open across `execve`, and calls by path wait there.
They get `ESTALE` once the new mount is in place, which makes Linux resolve the path again.

On a shared host the first test showed that nobody named a user's losses until that user came back, since a user's client starts at their first call. The next run now starts those that have left a note.
The other users' clients, which may not have heard of the promotion when the daemon stops, leave their notes too.

A daemon that was killed before the promotion went by the points in its saved cache, which are old. Its successor sent the unsent writes, and a job went on and exited with 0 although its saved lines were gone.
Noting each point durably would cost a write for every batch, so the client notes only its site's number, and takes the worst for granted.

A client counts as having seen whatever its answers' log points cover, so one that did anything in a busy volume after the cut starts afresh, even if none of its own files changed.

## Figures

In the drill, a job writes to two groups in turn, 30 ms from the standby. One of the standby's groups is killed, and the main site is wiped 2 s later. Nothing was lost from before that group was killed, and work went on 3 s after the command began.

On a quiet machine of 32 cores and one disk, with three servers at each site, 30 ms between the sites and the clients on it too: `./dev bench standby-load standby-writer --runs 1`, three times.

| 200,000 operations a second, from 2,400 clients at 60 ms | No standby | Standby up | Standby down |
|---|---|---|---|
| 99% of those not behind a wrong guess, ms | 161, 96, 96 | 110, 100, 102 | 98, 98, 98 |
| 99% of all, ms | 225, 188, 188 | 200, 192, 192 | 192, 188, 188 |
| Worst lag, s | | 1.14, 1.15, 1.23 | |
| Promotion, s | | 1.3, 1.3, 1.2 | |

So the slowest 1% rose by 2 to 6% in the two later rounds. The first round's run without a standby came straight after the build, and says nothing; against the others', its standby cost 15%. Each run lasted 15 s, so none shows a standby that is down for hours.

| One writer | MiB/s | Worst lag, s |
|---|---|---|
| At 900 Mbit/s, over 1 Gbit/s between the sites | 95, 98, 106 | 2.6, 1.9, 1.8 |
| With no limit on any link | 86, 90, 97 | 2.8, 2.4, 2.8 |

The second is no faster, since the one disk was the limit: it wrote 450 to 1,450 MB/s for six servers and a client. A main site with faster disks than its standby's is not measured.

An earlier single run on a busy machine, with one request for log at a time, lagged 7.4 s behind such a writer.

With one request of 16 MiB at a time, the link rested for a round trip and for the server's work on each, which is about a quarter of the time. A second request cannot name the entry at which the first will end,
so a request now counts bytes from a point, and its parts may begin or end within an entry. That also carries an entry that is larger than a message.

## The recorder

`./dev history --sites` runs six lanes of jobs and plain programs on four clients. Each write is a note that names the program's last write and last read, so a state that has a note must have those.
That one rule covers the cut, the order between volumes, and a client that builds on a lost write. The usual recorder's checker was not extended, since each of its checks assumes that nothing saved is ever lost.

It found one fault, five times in 47 promotions. A daemon that had started afresh kept its old saved cache for as long as it was busy. If it was killed then, its successor heard of the same loss, and ended jobs that had lost nothing.
The cache is now saved once it has been checked. Four later runs, with 53 promotions and 124,000 operations, found nothing, and every returning server kept every store.

Each of these was planted, and caught within two minutes. `tests/audit/plant.py` has them.

| Planted | Caught as |
|---|---|
| A cut takes the volumes 200 ms apart | P340, 111 times |
| A change of sites hangs up on users, but lets them in again | P342, 19 lost notes |
| `ahead sync --standby` does not wait | P343, 43 times |
| A client keeps no receipts | P344, 60 times |
| The old site ignores the writ | P345 |

A client that ignores a loss was planted too. Its programs then hung, so it was caught, but says nothing about the check that it was meant for.

It has since got drills and a scratch volume: see [its runs](audit-runs.md#trials-of-what-no-recorder-checked).

It also showed that a lock of a client that starts afresh blocks others for a whole `lock_lease`, as after a crash. That is left.

## A rehearsal from the guide alone

Somebody who had not written the standby ran the guide's commands once, in a lab with three servers at each site and 30 ms between them: the drill, and then the rehearsal there and back. Every command succeeded as written.
The drill's copy passed `fsck`; no client mounted it. After the loss of the main site, the promotion took 1 s, and the old site followed 7 s later. `lost` named the one lost append, and the old site's export had its bytes.
The change back took 1 s and kept a line that had been written at the second site. The client followed both promotions by itself.

## What is not built

[The way back, drills and scratch volumes](old-site-returns.md) have an entry of their own.

- **Promoting with all that was received,** giving up the order between volumes. One dead group at the main site stops all cuts, and only the alert says so.
- **A move without a second copy.** The old group stops feeding a volume as soon as it has moved, so the standby often misses the last entries and copies the volume again. No cut is complete meanwhile.
- No test has a gateway or a client of an earlier release during a promotion, a full disk at the standby, or a power cut there.

## Seen once

With ten labs on four cores, at a load of about 200, nine of some 90 runs of the standby's tests failed within the same minutes, and their messages were lost. One lab was left with its mount. Its log shows a queue of 3.5 s at the main site,
and a daemon that had started afresh and had yet to connect when the lab went down. Nine copies of that test at once, at a load of 300, then passed. The cause is not known.

With some twenty labs on four cores, the same queue came back in two runs of the test that changes sites twice. Its job was still running 100 s after it had been told to stop, while the sequencers were busy.
That job writes to two volumes in turn without waiting, so it has probably run further ahead than starved servers can save in that time.

Another cause of chance failures: a call by path got `ECONNABORTED` in one of 40 fresh starts under load. A mount thread that is cancelled just after its `read` has taken a request dropped that request. It now passes it on.

Once in some 300 promotions under load, a change of sites with two groups of one server ended after 60 s with "the standby is promoted, but does not serve everything yet: / has no sequencer". A job had been writing to both groups until its daemon was killed.
The first group's new server had logged both its sequencers, and then answered neither the command nor the second group, and logged no more. Whether it had died or hung is not known.

That case was then run 819 times at a load of 50 to 90, and 197 times on servers that stall at random (`./dev shake`), and never failed. The kernel's log of that hour has no crash of a server, so it hung, or got a signal.
ThreadSanitizer's lock checker, preloaded into the promoted servers, found no inverted order. A `kill` of a stale pid by another program would fit, since a promoted server starts dozens of threads, whose ids come from the same 32,768; but nothing shows that.
The cause is still not known. A test whose promotion fails now prints whether each server runs, its state and its stacks.
