# The first use of a toolchain on the share

**The problem.** From an empty cache, a conda environment's Python took 3 s to start where a warm one takes 0.1, and `javac` 6 s for 0.8. A log of misses showed one process waiting 26 to 67 times in a row,
with the link idle: 35 MB in 3 s, where it carries 375. [The sweeps](client-prefetch.md) are made for many processes that read most of a tree, and stop when little of what they fetch is read.

The flows of `bench/flows` are not like that. With their tools on local disk and their project and home on the share, seven of them waited for 0 to 7 fetches from an empty cache, half a second at most.

| Kind of miss | Of Python's 45 | Of `javac`'s 69 |
|---|---|---|
| Names in a new directory | 12 | 4 |
| A small file whose neighbours had not come, or only their sources | 15 | 0 |
| The start of a library, and then the rest of it | 18 | 10 |
| Scattered reads of one large file | 0 | 55 |

## What was built

One rule: a miss that costs a round trip may spend what the link carries in a round trip. At worst that doubles the wait. [`LinkGauge`](../src/client/fetch/link_gauge.h) measures that amount, since a fixed 7.5 MB would be three seconds of a 20 Mbit/s link.

| Spent on | Where |
|---|---|
| The names below the directory above a used `bin`, and the nearest files there with a suffix that has been missed, smallest first | [`Toolchains`](../src/client/fetch/toolchains.h) |
| More of a program's or library's start, with its index | `DemandFetcher::advance_content` |
| The blocks around a miss in a program or a toolchain's file, of up to 32 such amounts | `ReadAhead::fetch_around` |

The kinds do not overlap, but the three were not timed apart.

## Figures

One server, 60 ms and 1 Gbit/s, each run with a new client, on four cores of a machine whose load was about 80. Waits are misses that took over 30 ms. Seconds are the range of three runs before and three after, and include what a warm run takes.

| In a job | Warm, s | Waits before, after | Seconds before | After | MB before, after |
|---|---|---|---|---|---|
| conda's Python imports eight standard modules | 0.1 to 0.2 | 37, 10 | 2.95 to 3.06 | 1.21 to 1.47 | 30, 50 |
| It imports pandas | 0.5 to 0.7 | 60, 19 | 4.87 to 5.68 | 2.11 to 2.55 | 109, 118 |
| pytest, one test | 0.3 to 0.4 | 45, 11 | 3.58 to 4.02 | 1.48 to 1.65 | 38, 57 |
| `javac` and `java`, JDK 17 | 0.6 to 1.4 | 67, 19 | 6.16 to 7.79 | 3.20 to 3.47 | 35, 45 |
| `g++` with its headers | 0.4 to 0.9 | 26, 14 | 2.58 to 3.30 | 1.68 to 2.06 | 30, 52 |

On the plain mount, in one run each, Python went from 5.0 to 2.1 s, `javac` from 6.8 to 3.4 and `g++` from 6.6 to 3.8. At 20 Mbit/s nothing is gained: Python took 14.8 s for 14.4, and `g++` 12.1 for 11.3.

## Wrong guesses

- The gauge first kept the latest 16 samples. Small fetches, whose time is mostly the server's, pushed out the good ones, and it showed a quarter of the link. Now only a long transfer can lower it.
- At first any file earned the blocks around its misses, from the fourth on. We took that out unmeasured, since a database must not cost an office's link megabytes for each row.
  We had blamed it for random reads of 4 KiB that fetched 2.5 MB each, from 256 MiB through a cache of 64. But they did so before, probably because so many land near an earlier one and pass for reading in order. In a file of 1 GiB each fetches 66 KiB.
- We thought of reading `DT_NEEDED`. That lies behind the code, so the daemon would learn it when the loader does.

## What is left

Each library that another needs is still a round trip, and a job maps a library whole, so pandas takes 118 MB: a second of this link. Only knowledge would end the chain. The access history has it from a command's second run on, but does not travel between clients.
