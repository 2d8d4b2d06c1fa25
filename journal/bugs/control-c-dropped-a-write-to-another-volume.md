# Ctrl-C dropped a write in a job that used two volumes

Bug: down2
Found by: a tester of the core

**How it showed.** In `ahead shell` a command reads a file of one volume, writes to an open file of another, and sleeps. A colleague only reads that
file while the write is on its way, and the user presses Ctrl-C. The write is never saved, and nothing says so. Within one volume it is saved. 0.3.0
does not have this bug.

**Cause.** `Pipeline::redate_late_batch` gives the late batch its own date as `alive_at`. That date is by the clock of whichever volume
answered last. `DateCheck::is_overtaken` cannot judge another volume's date, and so calls the write overtaken, and the killed process is rolled back.
A date from before a failover should do the same.

**Fix.** The coordinator converts `alive_at` to its own clock, by the function that converts the batch's date. That errs towards
earlier times, so it can only call more writes overtaken.

Nobody can convert a date from before a failover, or one of a volume that has gone down. So such a batch also lists the version that each
step's maker knew of its files, in an added field. A step that finds that version overwrites nothing. The file's change time could have decided too,
but only as well as the machines agree on the time of day.

**What remains.** With such a date the write is still dropped if the job's copy of the file was stale, if the job has rolled back since the write, or if the
servers are of an earlier release.
The stale copy was tried later, and the write was dropped, with the output after it. That is a run in which the key found the command inside that write, so nobody is misled. Keeping it would be the danger:
the new sequencer cannot tell whether the colleague wrote before the key or after.

**Cost.** Such a batch may wait for one probe of the other volume's clock, and for 0.3 s if that is down. Each change takes 32 more bytes of the journal.

**Test.** `tests/system/terminals/test_interrupts_across_volumes.py`.

**Wrong guesses.** None.
