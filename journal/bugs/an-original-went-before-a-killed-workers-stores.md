# An original went before a killed worker's stores were saved

Bug: none; it was listed without a test
Found by: a review of the fixes to mappings

**How it showed.** By reading: a worker copied a file into a mapping and was killed in an outage. Its parent removed the original, and the daemon's end or its `patience` then took the copy.

**Cause.** A removal first saved the stores of the job's living mappers. The mount lets a killed one go before its pages are saved. And a worker that dies because of the daemon's own end can be reaped before the supervisor knows of that.

**Fix.** The supervisor asks the mount what became of a killed mapper's files (`follow_stores_of()`). Until it knows, the job removes and overwrites nothing, and does not end with 0. If that mount dies first, the stores count as lost.

**Cost.** A thread for each such death. In an outage, an `ahead shell` whose mapper was killed waits at its next removal.

**What was weighed.** Asking only at the next removal would end a job whose daemon had been restarted hours after the stores were saved.

**Test.** `tests/system/mmap/test_killed_mappers.py`. Its cases pass without the fix too, so the loss has not been reproduced, and rests on reading alone. What keeps the original there was not traced.
