# A reader waited for what had been asked of another volume

Bug: core1, core2
Found by: a tester of the core

**How it showed.** With an office cache, `find` in a healthy volume hung while its neighbour's group was down. So did any read of a file whose copy
was being read from that group.

**Cause.** A reader does not ask for what is on its way. Blocks were noted by hash alone, and a prefetch of sibling folders could span volumes, and
ended only when all had answered.

**Fix.** Something counts as on its way only if it was asked of the reader's volume alone. A prefetch of files stays within one volume.

**Cost.** A block that two volumes hold can be fetched twice, if both are read at once.

**Test.** The first two tests in `tests/system/volumes/test_work_beside_a_group_down.py`.

**Elsewhere.** Processes that miss one name share a request, whose path may go on into another volume. It is now shared only while its asker waits.
