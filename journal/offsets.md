# Where an append ended

**The problem.** An append guesses nothing, so that many can write one log without depending on each other. Its offset
was therefore left open, and found when somebody asked: as the file's size *then*. A program that notes where each of
its records is got the wrong place for 20 of 30, with three others appending.

| Option | Outcome |
|---|---|
| Guess the size at every append | Not built: writers of one log would roll each other back |
| Wait for the server whenever the offset is asked for | Not built: `make` sets `O_APPEND` on its output, and most programs ask |
| Guess that nobody has written since; otherwise wait, and have the verdict say where each append ended | Chosen |

A predicted version is never above the true one. So if the version that the append should have given is still right,
nobody has come between, and the size is the answer.

At first the ends were not in the log, so the verdict on a batch that was sent twice lacked them, and `lseek` failed with
`EIO` if somebody else had also written. They now have a row for each batch, which goes once the client has heard.

**What failed.** For a local file we first left the answer in the kernel's offset, to be read when asked for. An
independent audit showed that a later held append moves that. It is now read at once.

## A read against a seeker

A read through a shared description takes the bytes first and moves the offset after. If another process has seeked in
between, it starts again. It used to stop checking after 100 tries, lest it starve, and could then give bytes that the
seeker had since replaced. Now it never stops checking; instead the seeker sleeps 20 µs for each try that it has
spoiled.

## An inherited description

`(ahead run a & ahead run b; wait) > log`, with the log on the share, lost lines: each job took the offset at its start,
and wrote from there. A `flock` on the starter's descriptor excluded nobody, for the same reason: the job worked on a
copy of a description that is not its own.

| Option | Outcome |
|---|---|
| Claim each range by moving the kernel's offset as its batch is sent | Not built: a batch that fails leaves a hole |
| If the offset is at the end, append, and give the kernel's description `O_APPEND` so that the starter does too | Removed. It needed a count of jobs in `F_SETSIG`, helped only logs, and made the starter's `pwrite` append |
| Keep the real descriptor, and make the job's writes through it as held output | Chosen |

We had turned the last one down because every exit closes the log, and a close waits for the server. Now the supervisor
makes the writes, and a close on the mount waits only for those of its own process. A `make` of 60 files that logs 300
lines at 60 ms takes 3.0 to 3.3 s with the log on the share, and 2.6 to 2.9 s with it on local disk.

The job then has two ways to one file, so it uses the mount for both, as it does for a file that is mapped for real.

Held output leaves after the verdict, so later changes to the share overtake it unless they wait. Making them wait for
every write took that `make` to 12 s. They wait only once the writer has closed the file, which is all that
close-to-open asks; and not even then in append mode, since each `echo` of a makefile is a process that closes the log.

## One write in several batches

A `write` of over 1 MiB was saved in parts, and another client's could come between them. Three programs that appended
records of 3 MiB to one log corrupted it in every run.

| Option | Outcome |
|---|---|
| Keep the whole write in one batch | Not built: a message holds 32 MiB, and a call may write 2 GiB |
| Return a short count | Not built: a program that loops is interleaved as before, and one that does not loses data |
| Reserve the range with the first part | Not built: `tail -f` would read zeros, and they would stay if the writer died |
| Stage the bytes in an unnamed file, and splice them in at once | Not built: an append is not aligned, so one batch would have to hash up to 2 GiB again |
| Keep the file for the writer, and queue the others on the server | Not built: two jobs of one client share a connection, so the waiter's 32 MiB of batches would shut out the writer's next part |
| Keep the file for the writer, and send the others' batches back | Chosen |

The price is that a waiter sends its first batch once a round trip, and that a writer who is cut off in mid-call holds up
other writers of that one file for 15 s. Two jobs that each write two logs could wait for each other, so a job changes no
other file's bytes while its long write is in two batches, and closes the batch at that write's end.
