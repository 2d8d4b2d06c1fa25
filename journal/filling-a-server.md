# Filling a server that has lost its disk

**The problem.** At 989d9ddd a wiped server copied one peer's files, and then read them all again in the order of their hashes. That is 1.5 billion scattered reads for 100 TB. Any failure of either
server began it afresh, `cluster status` said nothing of how far it was, and meanwhile a group of three has no spare. [The manual](../docs/internals/packs.md#filling-a-server) says how it works now.

## How can several peers send, if each has packs of its own?

| Option | |
|---|---|
| The same packs on every server | Each server collects its packs when it likes, and a server that was down has other ones. That would need a second agreement |
| Copy only the other rows, and build new packs and new rows for the chunks | It would not depend on any one peer. But the last round would have to rewrite every chunk's row, 300 million of them in a large volume, while the log waits |
| Rebuild the lender's packs from its rows, with holes where no row points | Dead content would not be sent. But a pack can gain rows without growing, when a blob in it commits. Telling that from a sweep's removals needs each pack's rows in every round, and a copy that lasts days would never settle |
| **Rebuild the lender's packs, with every gap that could hold a chunk** | Chosen. The lender's rows stay as they are, and a pack still only grows, so "how much do I have" is one number. Helpers send chunks by their hashes, and the lender the few gaps |

The rows are in the order of hashes, so they are sorted by place first. The sweep's marks already had an external merge sort, which is now `SortedRuns`.

## Resuming

| Option | |
|---|---|
| Keep the directory, and read it through after a restart | As slow as fetching it again, and after a failed sync it would believe the page cache |
| A file of receipts | A receipt can outlive its pack, and then vouch for a half-written one |
| **A hard link for each synced pack, with its length in the name** | Chosen. The receipt is the pack. One that has a second link after a restart belongs to a store that was just installed, and is not used |

RocksDB's files are fetched again, since their names mean nothing once the lender has restarted. They are about a thousandth of a store of large files.
If the lender is gone for good, all is fetched again from another. Its chunks could be taken from the old packs, which would spare the network but not the disk. That is not built.

## What each change gained

`bench/refill.py` with 2 GiB in large files. Three servers shared four cores of a machine at a load of 60 to 120, so these are processor times and no timings. They include etcd, the server's start, and about half a hashing of idling.

| | All servers' time, in hashings of the content | Its own; the peers', s | MiB/s |
|---|---|---|---|
| 989d9ddd, one run | 6.0 | 6.1; 0.4 and 5.0 | 392 |
| Both peers, checked as it comes, `O_DIRECT`, no zstd; two runs | 5.0, 5.1 | 4.7; 2.6 and 2.2 | 393, 396 |
| And an answer is not copied out of its message; three runs | 4.0, 4.4, **4.4** | 3.6; 1.9 and 2.3 | 438 to 510 |

**The bar of 4 is just missed.** The first four changes were not measured apart. Small files, stores larger than memory and real networks were not measured.

What is left, from a profile before the last change: the cipher a fifth, the kernel three tenths, copies in memory a quarter, and RocksDB a fourteenth.
Each volume's connections to its peers share one thread, which allows about 1 GB/s; a server's volumes fill side by side.

## Wrong guesses

- *Smaller slices stay in the processor's cache, so copying them is cheaper.* 272 KiB in place of 1 MiB gave 3.90 and 4.59 hashings, against 3.97 and 4.38. With 136 KiB it was 4.98.
- *With the second reading gone, the rest is the cipher.* Copies in memory were as much: a fifth of all. The borrower's went; the sender still copies each byte three times between `pread` and the cipher.

## How it was checked

The recorder's new fault, *broken_refill*, kills, pauses or cuts off the server or its peers while it fills, or takes its power. No client can see a hole in the copy, since the server mends it from a peer.
So the recorder looks on that server's disk for every page of a known file. Four such refills held, in two runs. With a planted bug, in which packs are not synced and their receipts believed, the first was caught:
the server voted without 32,768 of 36,000 pages.
