# What a build still cost the servers

**The problem.** With [stamps](folder-stamps.md) and [the log of blobs](blob-log.md), a volume carried three times the builds of 989d9ddd, and the aim was four. RocksDB took a third of the servers' time.

Unless a table says otherwise, figures are processor times of three servers and their etcd members, which shared 4 cores of a machine at a load of 50 to 120. Differences under 10% are noise.
"Builds" is `ahead-lab load --builds 8 --build-time 0s --full 100 --cold 0 --rtt 20ms`, and "the small load" is 400 clients at 60,000 operations a second.

## New rows

A profile of the thread that applies entries was nearly all RocksDB's skip list. Debian builds RocksDB with its assertions on, so each step of a search compares twice.

| Option | Verdict |
|---|---|
| Keep new rows in a table of our own, and ingest sorted files | Every frozen view and scan must see the table, and sweeps, mending and packs order their writes by RocksDB's sequence numbers. It changes what is on disk when, to save about 0.5 µs a row more. Not built |
| RocksDB's hashed write buffers | They need a prefix extractor, which changes the tables' filters, and a scan of a whole table builds a skip list first |
| **A write buffer of our own behind RocksDB's interface** | Chosen. A hash table for look-ups, and sorted runs for scans and flushes. No byte on disk differs |
| Link RocksDB statically, which spares its calls for thread-local storage | 4% of all (0.74 to 0.71 s a build, one run). Not worth losing the distribution's updates |

| One run each | The skip list | Our buffer |
|---|---|---|
| Applying, s a build | 0.186, 0.191 | 0.103 |
| Applying, µs an operation of the small load | 7.0, 7.3 | 2.9 |

The first version kept its buckets in untouched pages, and wrote each with a locked instruction so as to fault only once. That instruction then waited for every store before it, and was a third of what remained.

## The sequencer's thread

| Change | What it gains |
|---|---|
| A quarter of the thread was `StepReader::next`, and half of that was two stalls: the decoder was copied to the stack in small parts and read back in large ones. It now keeps only what is left to read | Not measured by itself. Clients gain it too |
| The connection's thread already decodes each batch. It now hashes each stamped guess, and notes where the other steps begin, so the sequencer decodes only those | With the above, 0.17 s a build became 0.113 |
| A batch with over 96 KiB to hash, or one that went on with a file that the last had begun, was judged twice, around a content job. The allowance now grows by 1 KiB with each mutation, and the ends of files stay in memory | Only real builds have such batches: 21 of 151 did |

## Holds

The simulated builds asked for no holds, as in `ahead shell`. But under `ahead run` at a terminal nearly every batch does, and a batch with a hold could use no stamps. A real build of a quarter of
the workspace had 2% of its guesses stamped, and cost the thread 0.22 s. That is 0.9 s for a full build, twice what 989d9ddd took for one without holds.

| Option | Verdict |
|---|---|
| Hold the whole directory | A colleague's write to any other file there would wait, and would then keep the job from getting its next hold |
| Put the stamped guesses in the table of holds | Nobody has checked that they are about that directory. A user could hold up the writers of any file. It also keeps a wait for memory for each guess |
| **Keep them in a list for each directory, and search that when somebody changes a file or a name there** | Chosen. A false guess lies in a list in which nobody looks for it. A file's holds are taken out of the list before it moves |

`simulate-stamps` now asks for holds too, and its twins must also wait equally long. For that, the end of a fact's holds had to be independent of the order in which they were added. So a job no longer waits
for its own hold just because a colleague's shorter one came after it.
