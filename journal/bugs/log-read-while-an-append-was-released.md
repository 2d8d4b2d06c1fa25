# A job read what a local log never held, while a sibling's append was being released

Bug: ucore2
Found by: the promise check (harsh seed 101), and a tester who built a case from its trial

**How it showed.** A process read "old job job" from a log that held "old out job". Its sibling's append had been made, after an outsider's.

**Cause.** A held write is laid over its file until its batch is released. That is usually microseconds after it is confirmed, but a round trip if the job's output
goes to the share. A read waited for the release only if its process had heard of the write, and a confirmed write teaches a reader nothing.

**Fix.** A read of a file that outsiders can reach waits if the file's last held change is confirmed and not released, whoever made it. A read that
learns of an unconfirmed write asks again whether it needs a check, also if its horizon was past that write already.

**Cost.** Such a read waits for the release.

**Test.** `tests/system/local_disk/test_reads_during_a_release.py`.
