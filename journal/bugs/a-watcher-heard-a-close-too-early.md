# A watcher heard a file closed while it was being written

Bug: moves2
Found by: a tester of moves and copies

**How it showed.** A hot folder moved each file away at `IN_CLOSE_WRITE`. It took 4 MB of the 30 that a job's `mv` was putting there, and
`mv` then removed its source. There was no fault.

**Cause.** The echo of new content opened the file for writing and closed it, at each saved batch.

**Fix.** New content is now echoed by setting the time, which gives `IN_MODIFY` alone. The kernel takes the size from that answer, so the
mount lets it hear of no growth until the call has returned. A close is news of its own. The writer's client counts each file's writers:
open files of the mount, jobs, and batches on their way. When the last has gone it tells the sequencer, with the version that they left.
That goes through the log to every server's change stream, and is dropped wherever the file turns out to have a later version. A job counts
as a writer until it ends, or until two surveys of its open files lack the file and all that it did before the first is confirmed with no
rollback.

**Other ways.** Never giving the event is true too, and is what NFS does. But `inotifywait -e close_write` loops that rebuild would have
gone silent. Waiting until a file has been quiet for a while would let time decide what is true.

**Cost.** A message from format version 12 on, and an entry in the log, at most every 50 ms for a client that is closing files. Nobody waits
for either. Clients and servers of 0.3.0 tell of no closes.

**What remains.** The news is a hint, so a close during an outage is heard only as `IN_MODIFY`. A job's `truncate` by path is heard as a
close too. The daemon cannot tell a job's readers from its writers, so a job's close is put off while it also has the file open for reading.
In its first two seconds a watch hears only the closes of files that it has heard written, since others may be from before it was set.

**Test.** `test_a_watcher_hears_that_a_file_is_closed_only_when_it_is` and
`test_new_content_is_heard_at_once_and_its_close_only_when_the_last_writer_closes`.
