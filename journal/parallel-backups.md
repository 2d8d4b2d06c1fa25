# Backups of several volumes at once, and to a pipe

**The problem.** A backup was one stream from one volume after another, at 160 MB/s in an operator's trial, and a restore 80 MB/s, however many groups the share had. The command refused a pipe, so a tape needed a disk as large as the share.

**What stood in the way of a pipe** was two seeks. After a failover a volume's listing starts again, and the writer cut the file back. And the first line was rewritten at the end, to name the oldest format that would do.

| Option | Outcome |
|---|---|
| A file for each volume | Not built. The chain, the shelf and every check before replacing are about one file, and content that volumes share would be stored once for each |
| A temporary file for each volume, joined at the end | Not built. It needs the disk that a pipe is meant to spare |
| A piece that says "forget this volume so far" | Not built. It is a new format, and every reader would need two passes |
| **Write blocks at once, and hold a volume's listing in memory until it is complete** | Chosen. A block that no file needs does no harm, so nothing is ever taken back. The readers never depended on volumes being contiguous, so the format is unchanged. It costs 110 bytes for each file of the volumes in hand |

Every backup is now format 4, which 989d9ddd reads. A full backup used not to remember its blocks, since a failover could cut them off. Now it does, so a block that two volumes share is written once, and a failover writes nothing twice.

**Restores.** The steps that decide whether a volume has survived, and that make it, stay on one thread and in their order. Only the filling runs beside others, and a volume waits for the one above it.
Each volume's restore used to read the whole backup's tree three times, which is quadratic in the number of volumes. It now reads only its own pieces.

**A group that is down** cost `--patience` once, and then 2 s for each further volume, one after another. With 16 volumes and 3 s of patience, a backup took 33.3 s. Trying them `--parallel` at a time made that 7.2 s (three runs each, within 0.1 s).
To give up on the whole group after one volume would be quicker still, but would leave out volumes that are up. 1,000 volumes still cost four minutes, or half a minute with `--parallel 64`.

**Not built.** A restore from a pipe: it verifies everything before it changes anything, and reads blocks in the order of the files. One volume is still one stream.
