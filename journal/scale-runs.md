# Runs at scale up to 0.3

Every run of the load up to release 0.2, the discarded ones too, and [the figures of 0.3](#release-03). [docs/scale.md](../docs/scale.md) has today's.

Fifteen servers in five groups confirmed 1.2 million operations a second for five minutes, and four groups confirmed 3.3 times
what one did. **2,000,000 a second was not reached, and on the machines that we had no run with volumes met the bars for latency.**
[Several groups](#several-groups) has each figure. The sections after it were measured with one volume, before there were others.

## The load

    ahead-lab load DIR [--clients 2400] [--rate 200000] [--time 30s] ...
    ./dev bench firm curves overload slow-client build-in-load office-cache     the same on one machine

Each simulated client is the real link and session code, with its own TLS connections and stream; they share a few
processes, and have no cache. Batches fall due at random moments whatever the servers do, and latency counts from that
moment. A batch is 20 operations:

- 16 guesses about source files that are new for each run, chosen by Zipf's law. Six are names that exist, six are names
  that do not, and four are contents. The user does not own them.
- 4 mutations: a create, and three writes of 512 bytes. So 200,000 a second makes 10,000 files.

One guess in a hundred is stale, which fails about one batch in seven; it is sent again with those behind it. Every
client also watches a 2 KiB header that is rewritten each second. For every 50 operations there is a fetch on top, so
4,000 a second: of a source, of the client's latest file, or of the header, which must be at least as new as was last
saved. Every verdict and fetch is checked, and each client reads back its folder's size and one file at the end. A
server confirmed every operation that is counted: none is merged or answered locally.

With `--volume`, each client has one volume as its home, and each volume its own sources and header. A third of the clients span
volumes: half their guesses are about a second volume, and one batch in twenty writes there.

## Several groups

    ahead-lab load DIR --volume a --volume b ... [--spanning 33]
    ./dev bench groups two-volumes                                              the same on one machine

Fifteen servers of 8 cores, 2.5 ms apart, and ten machines of clients 60 ms away. A group is three servers, with three volumes
unless a row says otherwise. All are virtual machines on shared hosts, and were noisier than those of the next section: **up to 37% of a
server's processor time was stolen**, and the tunnel that carries its network took up to two more cores. Each figure is one run. Only
the five-minute run had read leases and the last two changes to ordering in its programs. No verdict or fetch was wrong in any run.

| | Bar | Measured | |
|---|---|---|---|
| Four groups' throughput over one's | 3.2 times | 1,209,000 a second from 9,600 clients, against 379,000 and 352,000 for two of those groups alone with 2,400: **3.2 and 3.4 times** | 15 s each, overloaded. Another group alone, on a new store, reached 508,000, and four are 2.4 times that |
| Five minutes on 15 servers | 2,000,000 | **1,196,000**, of 1,250,000 offered by 9,600 clients | A miss. The median was 143 to 220 ms, but the backlog grew, and 99% took about a minute. It was stopped without draining, so nothing was read back at the end |
| 200,000 a second from 2,400 clients on three servers, 99% of direct and of all | 110 and 180 ms, three runs of three | **137 and 243** with 3% stolen; **399 and 605**; and one group that managed only 157,000 a second | A miss. One volume, 60 s, on three groups at once |
| The same beside a long write | The same | **204 and 354** | A miss. 1.3 GB of the 10 were written in the 60 s |
| The same in three volumes of one group | | **280 and 468** with no client spanning; **1,118 and 2,326** with a third | Three sequencers send three times the small packets. The last includes clients that were still connecting |
| 10,000 clients and 100 million files, at 200,000 a second | The same | Median 167 to 184 ms; **752 and 1,074** | A miss. Three groups. The files took 255 s to make, and no server had over 3.3 GB of memory |
| A sequencer killed | Its users stall under 2 s, and nobody else | At 300,000 a second over two groups, the slowest batch of its users took **6.4 s**, of the other volumes in its group 0.6 and 1.7 s, and of the other group 0.6 s | A miss. That includes working off the backlog on the two servers that were left; we did not time the stall by itself |
| The main job with its compiler in another group's volume | Within 3% | Median 4.02 s, against 4.26 s in the same volume | Four warm runs each, of 18,000 files: 3.83 to 4.30 s, and 3.88 to 4.40 s |

**The bottleneck** at the limit is each server's network and host, and no longer a sequencer, whose thread was 20 to 40% busy. The
tunnel's one thread ran at about 80% on the servers that lost no time to their host, and the others lost 14 to 30%. `ahead server` and etcd
together took about 4.5 cores for 80,000 operations a second of their own volume, and for following the other two. At that cost, 2,000,000
a second needs about eight groups. We tried more clients, one volume and three on a group, fewer confirmations of the epoch, and
letting spanning batches wait only once: see [the journal](ordering.md). We did not try sharing one confirmation among
a server's volumes, or packing the answers to checks, which would be next.

**The first group** is where every client begins, and where it keeps an idle connection. Ten thousand clients that started in the same
second never got in, and two of those servers once ran out of descriptors and stopped. So the load's clients connect 64 at a time on each
machine, which takes 30 to 50 s in all, and drop that idle connection. For a firm of that size, allow the first group's servers 65,000 descriptors.

## One volume on separate machines

Three servers of 8 cores confirm 200,000 operations a second from 2,400 clients for ten minutes, with every answer
right, no backlog and no stall. **The bars for latency were met in one of four such runs**, on shared virtual machines:
99% took 89 and 154 ms in that one, against 110 and 180, and 108 to 117 and 181 to 192 in the others. They reach 550,000
to 630,000 a second, where the whole machine is full. 2,000,000 was not reached. Latency is missed beside a long write,
and with 21 million files all in use.

Servers of 8 cores with real fsync (about a millisecond), 2.5 ms from each other, and three machines of clients 60 ms
away. They are virtual, and their network runs through a tunnel whose one thread was about 80% busy at the sequencer.
**Their speed varies by a factor of two.** Three on which the host stole much time were set aside, and on the worst of
those 99% took 315 ms. Each row is one run. Those marked * are of the final servers, and the others of builds up to 45
minutes older. Times are in ms, for the worst machine of clients; *direct* operations are those not behind a wrong
guess. The bars are 110 for 99% of those, and 180 for 99% of all.

| 2,400 clients, 200,000/s | Direct, median | Direct, 99% | All, 99% | |
|---|---|---|---|---|
| Ten minutes, 120 million operations * | 85 | 108 | **181** | |
| its first minute | 82 | 92 | 161 | |
| its last | 85 | **114** | **188** | during a sweep of the store |
| Ten minutes, on three other servers * | 87 | 108 | **184** | first minute 99 and **181**; last **112** and **188** |
| Ten minutes with `cache_size = "2GiB"`, on the first three * | 77 | 89 | 154 | first minute 88 and 157; last 88 and 157 |
| The same, on the other three * | 89 | **117** | **192** | its ninth minute **134** and **212**; its last 96 and 164. So the machines decide, not that setting |
| Ten minutes, an hour's changes earlier | 85 | 104 | 177 | 105 in its first 20 s and 108 in its last |
| All in one folder, 120 s * | 80 | 92 | 177 | one for each machine's 800 clients. Two runs of 60 s gave **174** and **124**, most of it at the start |
| Beside clients that do not read, 50 s | 87 | 108 | 177 | one on each server, which cost a follower 100 MB at most |
| Beside real builds, 220 s | 80 | 96 | 167 | |
| One client streaming, 275 s * | 104 | **188** | **274** | 8.4 GB of its 10 |
| The same, all 10 GB | 96 | **143** | **225** | and **124** and **200** with a setting that was taken back |
| In a share of 21 million files, 60,000 in use | 92 | **137** | **220** | two more runs gave **145** and **167** |
| With all of them in use | **450** | **2,280** | **4,560** | see below |

**Latency creeps up as the store grows**, unless the machine is at its quickest. In ten minutes six million files are
added. Compaction goes from nothing to half a core, finding that new names are free to a third of one, and sweeps come
twice, since the disks had only 24 GB free. The sequencer's thread then waits for a core a quarter of the time.

The sequencer's process took 3.3 cores, or **17 µs an operation**, and its etcd 0.4; at the limit it is **8 µs**, of
which the sequencer's thread has 1. With the usual cache it stayed under 1.7 GB, and a follower under 0.8. Rewriting the
header took its writer a median of 84 ms, like any other write, and every client heard of it each second.

**A real build** of the 60,000-file workspace during the load took 13.7 to 14.6 s, against 11.8 to 12.4 s on local disk:
**1.16 times**. From an empty cache it took 13.9 and 14.5 s, 1.18 times. The results were identical.

![Latency against throughput, clients and servers](scale.png)

| Offered a second | Clients | Servers | Confirmed | Direct, median | Direct, 99% | All, 99% |
|---|---|---|---|---|---|---|
| 100,000 | 2,400 | 3 | 100,000 | 77 | 87 | 151 |
| 200,000 | 2,400 | 3 | 200,000 | 85 | 108 | 181 |
| 300,000 | 2,400 | 3 | 299,000 | 89 | 104 | 192 |
| 400,000 | 2,400 | 3 | 398,000 | 104 | 184 | 285 |
| 500,000 | 2,400 | 3 | 497,000 | 106 | 204 | 328 |
| 600,000 | 2,400 | 3 | 549,000 | 341 | 1,728 | 4,470 |
| 1,300,000 | 2,400 | 3 | 567,000 | 548 | 18,973 | 20,536 |
| 200,000 | 400 | 3 | 199,000 | 82 | 98 | 258 |
| 200,000 | 10,000 | 3 | 200,000 | 87 | 154 | 200 |
| 200,000 | 2,400 | 6 | 199,000 | 90 | 112 | 192 |
| 200,000 | 2,400 | 9 | 199,000 | 100 | 124 | 208 |
| 800,000 | 2,400 | 6 | 510,000 | 415 | 7,782 | 9,870 |
| 800,000 | 2,400 | 9 | 457,000 | 468 | 9,677 | 11,564 |

The first eight rows are of the final servers. Most lasted 25 s, and the second ten minutes.

**The limit** is the sequencer's whole machine: its connections take 1.7 cores, its own thread 0.6, the log and the
store about 2, and the tunnel is full. It held 630,000 a second for 70 s. The least that was seen, on a slow machine and
before the last fix, was 410,000. So the slack is more than twofold.
Batches of 200 operations with no stale guesses reached 850,000 to 990,000, and there the sequencer's thread is the
limit.

**10,000 clients** miss the bars in their first 20 s, while others are still connecting. In each 10 s after that, 99% of
direct operations took 90 to 108 ms. With only 400 clients each has many batches in flight, so more of them lie behind
two wrong guesses.

**More servers** share the reading evenly, and lower the limit a little. Each adds to the sequencer's work, since it
gets every entry and is asked in every confirmation. They share the serving of content, but every server stores all of
it.

| Servers | Fetches and messages of the change stream, the sequencer's share | Each follower's |
|---|---|---|
| 3 | under 0.2% | 50% |
| 6 | under 0.2% | 20% |
| 9 | under 0.2% | 11 to 14% |

That is once clients have moved, which takes 10 s for 2,400. With three servers a fetch took a median of 79 ms, and 96
for 99%.

**Overload.** Offered 2.3 times the limit for 15 s, the servers confirmed as much as at the limit. Every client got
between 145 and 223 batches through, the sequencer stayed under 1.2 GB, and the backlog drained in 21 s, at full speed.

**Faults at 200,000/s.** Killing the sequencer stalled clients for at most 0.91 s, all 2,400 reconnections included, and
the backlog was gone 2 s later. Pausing all servers for 3 s stalled them for 3.2 s, and the backlog took 5 s more.

**21 million files** took 2.5 minutes to create, and 5 GB, on servers left with 3.6 GiB of memory in all. After all
three were killed under load and started, a sequencer was ready in 2.7 s. When the guesses range over *all* those files,
latency does **not** stay level. The limit is then about 200,000 a second, so six runs at that rate gave medians from
89 ms to 2.3 s, the worst confirming only 176,000. Reading rows takes 1.6 cores, and compaction, sweeps and the tunnel
fill the machine.

**A long write** shares the tunnel with everybody's entries, and brings compaction and sweeps with it. Short runs on a
new store gave 100 to 115 and 170 to 190.

**The office cache** let fifty cold clients pull a workspace with 1.27 times the bytes that one needs (26 MB), on one
machine: see [office-cache.md](../docs/operate/office-cache.md).

The bottlenecks, and what was tried for each miss, are in [server-scale](server-scale.md) and
[server-latency](server-latency.md).

## On one machine

The command above wants about 15 idle cores. These runs had 18, of a machine whose other cores and disk were busy, so
their latencies say little. Where there were two runs, both are given.

| | Confirmed | Direct, 99% | All, 99% | |
|---|---|---|---|---|
| The firm | 199,000 | **424**, **154** | **487**, **196** | 122 and 174 in `curves` |
| In one folder | 199,000 | **170**, **328** | **216**, **399** | |
| Beside a long write | 199,000 | **196**, **181** | **234**, **234** | a ninth of the clients share its office's link |
| Beside a client that does not read | 199,000 | 96 | 151 | the sequencer peaked at 520 MiB |
| Offered 2,000,000 | 383,000 | | | 1,026 MiB; drained in 20 s |
| Offered 600,000, in `curves` | 590,000 | 642 | 1,074 | 440,000 to 341,000 when offered more, as the machine grew busier |

Killing the sequencer stalled clients for 1.03 s, and pausing all servers for 3 s, 3.17. A full build during the load
took 15 s, and 18 on local disk.

One run of `firm` on the latest programs, with the machine nearly idle, gave 77 and 140 ms; 85 and 151 in one folder;
and **354** and **376** beside the long write.

One run of `curves` with all 32 cores free, for 20 s at the usual rate and 8 s above it:

| Offered | Clients | Servers | Confirmed | Direct, 99% | All, 99% |
|---|---|---|---|---|---|
| 200,000 | 2,400 | 3 | 199,000 | 79 | 140 |
| 400,000 | 2,400 | 3 | 399,000 | 108 | 177 |
| 800,000 | 2,400 | 3 | 788,000 | 321 | 559 |
| 2,000,000 | 2,400 | 3 | 734,000 | 11,120 | 12,030 |
| 200,000 | 10,000 | 3 | 200,000 | 216 | 243 |
| 200,000 | 2,400 | 6 | 200,000 | 151 | 204 |
| 200,000 | 2,400 | 9 | 199,000 | 399 | 468 |

An earlier run, beside other work, gave 391 and 548 at 400,000, and 864 and 935 with 10,000 clients.

## A billion files and 500 TB, on paper

| Measured | | For a billion files and 500 TB |
|---|---|---|
| Disk for a file of 100 bytes, with its rows | 11.4 million took 1.7 GiB in a volume: 160 bytes each | 160 GB for the namespace, in each of three copies |
| Disk while files are being made | 13 to 14 GB on a server with 34 million, with its logs and what compaction had yet to drop: 400 bytes each | 400 GB at worst |
| Memory | 3.3 GB for a server with three volumes of 11 million, which is their caches | The same for each volume however large. About 4 GB of Bloom filters in all, which page through the caches |
| Making files | 130,000 a second in each group | 6 minutes with 21 groups, if they go on adding up |
| Operations | 240,000 a second for each group, sustained; 67,000 at a median of 175 ms when they range over all its 33 million files | Enough for 200,000 a second from three groups on, but not within the bars for latency |
| A sweep | 64 MiB of memory, and 8 bytes of disk for each chunk | 60 GB of scratch disk over all volumes |

Room decides the size. Every server of a group holds all of that group's data, so with 24 TB usable on a server, 500 TB needs 21
groups, or 63 servers. Each would have 48 million files, half as many again as we have measured. With 252 volumes, of the 256 that a share
may have, each holds 2 TB and 4 million files. At an assumed 200 MB/s a volume is swept, moved or copied to a new server in
three hours, and a whole server is replaced in a day and a half. Inode numbers suffice: there are a billion leases.

None of that was run: our largest store was 14 GB. Content is kept in RocksDB's blob files, and we do not know how those behave
at 2 TB. Each of a server's twelve volumes would have its own cache and write buffers, about 18 GB together.

## Release 0.3

Each figure is one run on separate machines, whose hosts stole from nothing to over half of a server's time. No verdict or fetch was wrong. [crowds](crowds.md) has the crowds and the failovers.

### Fifteen servers

Fifteen separate servers in five groups, three volumes in each group, and 10,000 clients, a third of whom span volumes. Times are in ms. *Direct* operations are those not behind a wrong guess.

| Offered a second | For | Confirmed | Direct, median | Direct, 99% | |
|---|---|---|---|---|---|
| 1,000,000 | 15 s | 993,000 | 127 to 137 | **297 to 315** | No backlog. Five of each server's eight cores were busy |
| 2,000,000 | 15 s | **about 1,500,000** | 184 to 200 | **2,800 to 3,600** | Six cores were busy, and one server lost 59% of its time to its host |
| 1,100,000 | 5 minutes | **1,090,000** | 132 to 140 | **880 to 950** | Early on, one server lost 56% of its time and five others over 16%. The backlog grew to 2.9 million operations, and drained in 44 s |

**The limit is processor time, spread over every thread.** No sequencer's thread was over 46% busy, and etcd takes less as the load grows. At its cost for an operation, with the kernel's share,
2,000,000 a second without a backlog needs about nine groups of these servers. A batch that spans volumes also waits for a second sequencer.

### A build under the small load

A warm `ahead run -- make -s -j8` of the 60,000-file workspace, 60 ms from three separate servers, took 17.9 to 18.4 s while they were idle. It took 17.7 to 18.6 s, with the same results,
while 2,400 clients had 200,000 operations a second confirmed and one streamed 25 MB/s. That is three runs each. During the first, 1,000 jobs on 1,000 cold daemons read the same 4 MiB of tools, all within 7.2 s.
99% of the load's direct operations took 188 ms.

### Three billion files and 5 PB, on paper

Room decides the size. Take 250 volumes, each of 20 TB and 12 million files. Every server of a group holds all of that group's data.
With five volumes to a group that is **50 groups, or 150 servers that hold 100 TB each**.

| Measured | | At that size |
|---|---|---|
| Rows of a small file | 160 bytes, or 400 while files are being made | 10 to 24 GB on each server |
| Memory | 3.3 GB for a server with three volumes of 11 million files | About 8 GB of caches on each server. Its 1.5 billion chunks have 2 GB of Bloom filters, so raise `cache_size` |
| Operations | 200,000 a second for each group with no backlog; 67,000 when they range over all its 33 million files | 2,000,000 a second is 40,000 for each group, if they are spread evenly. One volume takes about 200,000 |
| Making files | 130,000 a second in each group | 8 minutes |
| Writing content | 165 MB/s for each group, with three servers on one disk | A week to move in, at 8 GB/s |
| Copying a store | 310 MB/s for a move; 800 MB/s for a refill, in one run with three servers on 32 cores | 18 hours to move a volume, and **1.5 days to replace a server** |
| A sweep | 440 MB/s, and 8 bytes of scratch disk for each chunk | 13 hours and 2.4 GB for each volume |

So throughput is ample, and repair is the weak point: a group would be one fault from an outage for over a day. Use groups of five, or smaller servers, of which 250 groups of 20 TB is the far end.
A client knows at most 256 servers for each volume.

None of that was run. The rates for content are from a few gigabytes in the page cache, and the largest namespace had 100 million files.
