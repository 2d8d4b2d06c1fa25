# A job's log on the share died with the daemon

Bug: known3
Found by: the review that listed the bugs

**How it showed.** After a restart of the daemon, every line of `ahead run -- make >log` gave `ENOTCONN`. So did reads of an inherited input, and even `close`.

**Cause.** The descriptor is the mount's. Nothing opened the file again, and the runtime no longer knew it for the share's, since it compared its device with the new mount's.

**Fix.** The job knows such a file by its first mount's device. The dead description stays, because the kernel still keeps its offset and flags for all who share it.
Each call goes through a stand-in on the new mount, and first claims its bytes with one `lseek` of the dead description. For what is on its way at the daemon's end:

| Write | Why it is saved once |
|---|---|
| An append | It is a change of the job's own. That now includes long ones, synchronous ones, those under `ulimit -f` or near a quota, and `>>log 2>>log` |
| By the process, at the offset | The mount saves it before it answers, so one that fails has not moved the offset, and is made again |
| Held output, at the offset | The supervisor keeps the bytes and their place until they are saved, and writes them there again |

If the job has lost a lock, the new daemon fences its stand-ins by itself.

**What was weighed.** To open the file again and put that in the descriptor's place is simpler, and was the listed fix. But each job would get an offset of its own,
so those of `xargs -P 8 ahead run ... >log` would silently overwrite each other. To claim the bytes on a living mount too would give one path, but a reader would meet zeros, with no fault at all.

**What remains.** These still fail with an error after a restart: `flock`, locks of the open file and asynchronous I/O on such a descriptor; listing an inherited folder; a plain program's use of one,
unless it is a log in append mode and the program starts afterwards. `ahead run`'s own messages to such a log are lost. The job ends if held output, that another sharer's write had
come beside in the same instant, is not found in the file afterwards.

**Cost.** Nothing for `make >log`, whose appends go as before. A long write at the offset takes a round trip for each of the kernel's requests. After a restart, each call but an append opens the file.

**Test.** `test_a_job_whose_output_is_a_file_of_the_share_outlasts_its_daemon`, and `test_inherited_files_across_restarts.py`, which compares some twenty calls with local disk.

**Where else we looked.** A file that the job has given to a plain program becomes such a descriptor, and is mended with it. So is one that has come over a socket.

**An attempt.** Writes at the offset were made to outlast an outage beyond the client's `patience` too. The mount fails that open file for good, so this needed stand-ins on a living mount,
and a rule to keep those from getting round the fence of a lost lock. It worked, but `test_an_upload_that_was_acknowledged_is_not_lost_in_an_outage` needs the job to give up, as the manual says. It was taken out.
