# A start that does not hash the cache

**The problem.** The cache's content is never synced, so a crash can damage it. The daemon therefore hashed all of it before it mounted, which takes 0.6 s of processor time for each GB. It even had to ask systemd for more time.

| Option | Verdict |
|---|---|
| Trust the cache after an orderly stop | It needs a sync of everything at each stop, and misses damage that was done while the daemon was down |
| Have each reader hash what it reads | Thousands of short processes would hash the same chunks |
| Hide each chunk until the daemon has hashed it | Built |

One bit in the segment's number hides a chunk, since readers already pass over a segment that is not live. So jobs needed no change, and an older one is safe too.
A miss comes to the daemon as before, which hashes that chunk instead of fetching it. A background thread hashes the rest, small chunks first, since those are the most numerous misses.

With 1,000 MiB cached, a start took 0.15 s, and 1.46 s with the last release (`bench/main.py --size 10 cache-start`, medians of three, on a busy machine).
That is 0.15 of one hashing. With 3,000 MiB it took 0.12 s, which is 0.04, and the bar is 0.1 with 10 GiB, which we have not run. A start still takes time for each entry of the index.
