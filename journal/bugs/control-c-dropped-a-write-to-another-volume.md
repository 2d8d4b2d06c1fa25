# Ctrl-C dropped a write in a job that used two volumes

Bug: down2 (open)
Found by: a tester of the core

**How it showed.** In `ahead shell` a command reads a file of one volume, writes to an open file of another, and sleeps. A colleague only reads that
file while the write is on its way, and the user presses Ctrl-C. The write is never saved, and nothing says so. Within one volume it is saved. 0.3.0
does not have this bug.

**Cause.** By reading: `Pipeline::redate_late_batch` gives the late batch its own date as `alive_at`. That date is by the clock of whichever volume
answered last. `DateCheck::is_overtaken` cannot judge another volume's date, and so calls the write overtaken, and the killed process is rolled back.
A date from before a failover should do the same.

**Fix.** None yet. Have the coordinator convert `alive_at` to its own clock, as it does the batch's date.

**Test.** `tests/system/test_interrupts_across_volumes.py`.

**Wrong guesses.** None.
