# A job overtook the writes of the program that started it

Bug: sclient5, sclient1, bmount4
Found by: a tester of the clients

**How it showed.** A script on the mount wrote 4 MB, kept the file open, and ran `ahead run gzip FILE`. That packed the first megabyte, removed the file and
ended with 0. Likewise the script's earlier writes landed on top of the job's `echo new >FILE`.

**Cause.** The mount saves in the background, and a job has a stream of its own. Only the writes of [a killed writer](a-killed-writer-overwrote-a-later-job.md) kept a job back.

**Fix.** The job server hears of all writes that the mount has taken, before they return. A job's batch that uses the file waits for those that it has come after, and
so does a question that a job asks in place of a guess. The file's lease is withheld meanwhile. A job that had read the old bytes is so rolled back.
A job's rename of a folder waits for all such writes in its volume, since it does not name the files that it moves (bmount4).

It is one user's matter. On a shared host another user's job still sees those writes only once they are saved, as it would from another machine.

**Cost.** Such a job waits until those writes are saved. While a job runs, the first write of each of the mount's batches waits for the client's thread.

**Test.** `tests/system/files/test_jobs_after_the_mount.py`.
