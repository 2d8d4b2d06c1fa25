# Unmapping thousands of shared mappings took minutes

Bug: stress4
Found by: a tester of limits and cliffs

**How it showed.** 8,000 shared mappings took minutes to unmap, under the job's lock.

**Cause.** Each `munmap` searched all mappings for each of the process's holds.

**Fix.** It searches only for the hold of the mapping that has gone.

**What remains.** Each call still walks the process's holds and mappings once, so the whole is quadratic.

**Test.** `test_thousands_of_shared_mappings_can_be_unmapped`.
