# Builds, and the firm's load, on separate machines

**The questions.** Neither has been asked of the servers that have [stamps](folder-stamps.md) and [the log of blobs](blob-log.md).

1. Does a real build stay within 10% of its time alone beside 100 others in its volume, and beside 200 on three servers of 8 cores? On one machine of 32 cores the three servers take 24,
   which leaves 8 for both the real build and the load, so the build would wait for its own processors. The fewest machines that can tell are three servers, one for the real build and two for the load.
2. Do fifteen servers of 8 cores confirm 2,000,000 operations a second from 10,000 clients for five minutes with no backlog, and if not, how many? One machine is full at about 400,000.
3. What does a kill of the sequencer cost at 70% of the limit, under either load, when the survivors share neither a disk nor a memory bus? The first six machines can tell.
