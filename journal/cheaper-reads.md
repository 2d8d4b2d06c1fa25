# Cheaper reads of large files

Timings are single runs on four cores of a busy machine, with three servers and the client on them. Counts are exact.

| Problem | Change | Before | After |
|---|---|---|---|
| A client asks for each block as a range, and the server walked each from the root, rebuilding two index chunks from their patches: about 25 look-ups for 64 KiB | A fetch keeps the last index chunk of each height | The servers spent 7.0 s on each GB of a cold read | 3.9 s, and one look-up for each block |
| The least fetch was 256 KiB | One block, once a file has been missed at 16 more places out of order than in order | 305 KiB for a random read of 4 KiB | 66 KiB |
| A sweep compared the store's size at its end with what was live at its start, so a store that only grew was rewritten | What is written meanwhile counts as live | The test's blob files were all copied | None is |

Merging ranges in the client would have saved the same look-ups, but only for new clients, and not where cached blocks lie between.

Fetching one block for *every* first miss would be simpler. But 256 KiB costs 2 ms of a 1 Gbit/s link, and a second miss costs 60 ms, so a linker or a loader that visits a few places in each of many files must keep it.

## What failed: a cache that is a third of the working set

30,000 files of 1,000 bytes in 300 folders, read in the folders' numeric order by a job at 60 ms. With room for all it takes 5 s from cold. With 10 MiB of cache it takes 23 to 31 s,
**on the first pass too**, so eviction of what was read before is not the cause, as we had thought.

| Tried | Four passes, in seconds | MiB fetched in all |
|---|---|---|
| Nothing | 31, 31, 29, 23 | 183 |
| A new episode of the prefetcher once files of three folders are missed after they were read | 22, 33, 30, 23 | 200 |
| That, and each miss writes off some of what was fetched and is unread | 21, 17, 15, 16 | 260 |

From reading the code, the cause is the order. A sweep goes by path (1, 10, 100, 101), and the reader by number. `Prefetcher::has_room()` then finds a third of the cache full of unread content, and stops
the sweep, so each folder costs a round trip. Writing that off restarts the sweep, which goes on guessing wrong. Neither change is kept. The next thing to try is a sweep that learns the reader's order, by name, number or inode. [That worked](packs-read-again.md#a-cache-that-is-a-third-of-the-working-set).
