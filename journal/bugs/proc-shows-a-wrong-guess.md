# /proc shows a wrong guess

Bug: local2
Found by: the promise check

**How it showed.** An outsider read the arguments of a process that a stale header had named, and that was then rolled back.
This is B10 of the promises.

**Cause.** A process that runs ahead is a real process, and Linux shows every process.

**Fix.** None is possible for the whole. Its existence, processor time and memory show as soon as it runs at all, and the
same user may read that memory. A pid namespace hides nothing from its parent, and `hidepid` is for root to set, and only
parts users. The name and arguments alone could be kept blank until they are confirmed. But the kernel reads them from the
process's own memory, where the program needs them, and `pgrep` would then miss a process of a right guess, which is a wrong
answer too. Only `ahead run --wait` keeps promise 3 to the letter here. Inside a job, listing `/proc` waits, and so shows
only what is certain.

**Cost.** None.

**Test.** `test_proc_shows_nothing_that_came_of_a_wrong_guess` in `tests/system/local_disk/test_outsiders_view.py`, which is expected to
fail.
