# A mapped file is the job's own memory

**The problem.** At 989d9ddd every shared mapping of the share went through the mount. Its process then had no checkpoint and waited at every guess, and each lock reopened and synced the file.
Over 60 ms, 16 inserts into SQLite in WAL mode took 28 s for 0.06 on local disk, and one read-only byte, such as every GTK program maps, made 150 looks take 10 s for 0.05. Linkers that map their output paid six round trips a link.

[The earlier leases](borrowed-mappings.md) had been removed in 299736c3, since they tore and lost stores. They found stores by comparing with a shadow, so they sent single bytes and missed equal ones. Nothing guessed that the
shadow was current. Only some writers on the machine broke a lease, and only the owner's own calls saved its stores. `test_stores_to_mappings.py` has a test for each.

## When a store becomes a write

| Option | Outcome |
|---|---|
| Keep a set of dirty pages, and write them at `msync`, unlock, close, exit and each second | The first plan. Not built: such a write comes batches after its store, when that checkpoint has gone. A colleague's change or a full quota could then not be rolled back, so it needs a merge, a set-aside and a record of lost stores. It also needs a list of every call that must save first |
| Copy the pages into the journal as the batch is closed | Not built. Any process may close a batch, and the owner goes on storing meanwhile, so the copy can be torn, and later stores are in no record |
| Journal the write at the fault, and give it its bytes when the owner gives the pages up | Chosen. The batch is not sent before that |

So there is never a store that the journal lacks. `msync`, `fsync`, unlock, `rename`, a sibling's exit and a restart of the daemon needed no code. The guess of the version and the write are in one batch, so a page overwrites only bytes that the job has seen,
which is stricter than the kernel. That is also why a fault may open more than one page: a run that grows doubles, up to 1 MiB, and unchanged bytes are written over themselves.

The price is that the record comes before the stores. That is right only while a write made now would be sent and undone with it, as for a merged write (`run/state/merge.h`). So a process seals at a new checkpoint, when its batch has been closed, and when it hears of an outside effect.

## Undo

Other regions save the old bytes of each piece. We began to do that here too, for stores, `write`, `ftruncate` and refreshes. But with every store in the overlay, the pages are only a cache of it. A rollback marks them stale, and the next fault fills them again.
Dependencies go through the guess of the version, as for `read`. So a claimed file has no undo record and no stamp of its own, and unlike other shared memory it does not keep its process from read leases.

## Where the pages are

| Option | Outcome |
|---|---|
| The cache's pieces for read-only mappings, and a memfd once the job writes | Not built: two mechanisms and a change between them. Mapping pieces also fetches the whole file first |
| A memfd for each file | Not built. It gives `SIGBUS` beyond the end for nothing, but each `write` would first have to fetch it from the supervisor |
| A window of 16 TiB in the job's one sparse memfd, filled by faults | Chosen. Every process has that descriptor, and only touched pages cost anything |

A mapping of a terabyte, as LMDB's users like to ask for, did not fit the arena of 128 GiB, and nothing larger fits where the sanitizers allow. There is now a wide arena, with a filter that only its users install.

## Who else can tell

A claim is a lock on the cache's index, and takes no round trip. Readers on the mount must recall a sole claim too. We first thought that they need not, since a job's word leaves only after its stores are saved. But LMDB's writer changes `data.mdb` by `pwrite` and only loads from its map,
and a plain reader's pages would then be stale. So a job that writes a file which it has mapped needs the sole claim, whatever its protection.

Another job's batch waits only until the claimant has given up its pages, and not for its verdicts. Otherwise two jobs that write each other's files would wait for each other. For the same reason a process closes its pages before any call that may wait on the mount.

The mount lists its open files in a Bloom filter and not by locks, whose list the kernel searches from the start. Shared hosts grant no claims, since one user's job could keep another's `open` waiting for ever.

## Nothing is pinned

Other regions open all their memory for a call that has a pointer there, and while a robust mutex is held. A claimed file cannot, since a batch waits for its seal. So buffers and paths are copied, and any other pointer moves the file to the mount.
LMDB holds a robust mutex throughout each write, so moving for that would have left it where it was. A process notes such mutexes as it closes its pages, and the supervisor marks them if it is killed.

## What we got wrong

- `munmap` kept the hold on a claimed file, and with it the grant. The process had no mapping left, so it no longer closed its pages before calls on the mount, and eight programs that map, write and rename at once deadlocked. The test of that found it.
- mold still waited after all this: a stale register of `getrusage` pointed into its output. That had only pinned a process before, and now moved its file for good.
- Our test of a full quota failed in two runs of nineteen, with the copy whole. Its stores and the removal of the original had shared a batch, which fitted the quota as a whole.
- The model, `simulate-claims`, was written after the runtime's code and before its first run. It found no fault in the rules. It shows that each of six is needed, and nothing about checkpoints, signals or page protection, which only the system tests and `--chaos` try.

## What it gained

All of this is over 60 ms with relayed output, on four cores of a machine with several times as much to run as it had cores. So trust the counts, and take the seconds only for their order of magnitude.

First, the ranges of three runs of whole scripts. The two versions were not run in turn, and the later one also guesses free space and knows each call's pointers. Before those two changes, mold still took 7.0 to 7.7 s, and SQLite 0.5 to 0.9.

| Seconds | Local disk | 989d9ddd | Claimed | The same, with a virtual machine's defaults |
|---|---|---|---|---|
| 16 inserts into SQLite in WAL mode, four at a time | 0.11 to 0.21 | 29.6 to 32.4 | 0.24 to 0.28 | 0.37 to 0.43 |
| One read-only byte is mapped, and 150 files are looked at | 0.09 to 0.13 | 10.8 to 11.3 | 0.28 to 0.31 | 0.50 to 0.83 |
| 20 links by mold | 0.58 to 0.91 | 5.7 to 7.2 | 0.99 to 1.25 | 1.33 to 1.46 |
| 80 tests add to coverage profiles, half of them through a mapping | 0.93 to 1.11 | Not run | 1.30 to 1.48 | 2.8 to 3.2 |

What a virtual machine adds to the second row is not the mapping's: with `MAP_PRIVATE` it took 0.56 s against 0.61. In the last row no process waited for a mapped file either, and we did not find the cause.

These are single runs, measured inside the program, so they leave out the last confirmation:

| | Local disk, s | In a job, s | Checkpoints | Waits for the mount |
|---|---|---|---|---|
| SQLite in WAL mode, 5,000 inserts | 0.09 | 0.53 | 52 | None |
| LMDB with a map of 1 TiB, 2,000 transactions | 0.02 | 0.23 | 6 | None; 0.15 s for free space |
| The same with `MDB_WRITEMAP` and 64 GiB | 0.01 | 0.19 | 5 | None; 0.17 s for free space |
| Four workers fill 64 rows of one `numpy.memmap` | 0.21 | 0.91 | 167 | None |
| 64 MiB are stored once | 0.13 | 0.30 | 20 | None |
| 64 MiB are loaded once | 0.01 | 0.14 | | None |
| 4 MiB are rewritten 3,000 times | 0.97 | 1.41 | 15 | It moves there, in 0.21 s |

## What is left

- **A writable mapping of another's file of over 32 MiB still goes through the mount** (`kLargestOthersFile`). Nothing in the design needs that. Three tests of `test_stores_to_mappings.py` map a sparse file of 40 MiB, and expect a restart of the daemon to end the job, and that file was to stay as it is.
  To end the limit, have them reach the mount in another way, as `test_write_back_through_a_restart.py` does, and delete it with `large_files`.
- **One process at a time stores to a file,** and each change of owner takes a checkpoint. Workers that do nothing but fill their own slices take turns of 2 ms, and after 64 of those the file moves to the mount. Owning pieces would need guesses of less than a file's version.
- **A load costs a copy,** through a buffer, at about 2 ms for each MiB on that machine. A file that the job has not changed could be mapped from the cache's pieces, a fault at a time.
- **Two jobs that use one database** both go through the mount, as do all jobs on a shared host.
- **At 2 GiB of touched pages a file moves to the mount.** Clean pages could be dropped instead.
