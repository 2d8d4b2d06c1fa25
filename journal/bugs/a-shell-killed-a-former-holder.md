# A shell killed a process that had given its lock up

Bug: record4
Found by: a check of recorded requests

**How it showed.** When a lock was lost, `ahead shell` also killed an idle process that had unlocked long before and kept the file open.

**Cause.** No unlock cleared the flag by which holders were found.

**Fix.** The supervisor goes by [the locks that were granted](a-revived-holder-outlasted-its-lock.md), range by range.

**Test.** `test_a_shell_kills_only_the_holders_of_a_lost_lock`.
