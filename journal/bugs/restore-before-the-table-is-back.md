# A restore just after a founding leaves surviving volumes without names (open)

Bug: lead8

Found by: the system tests

**How it showed.** Once in about 30 runs, a restore that began as soon as group 1's wiped server was up succeeded, and the
volumes of group 2 below it were missing from the share.

**Cause.** Inferred: a wiped server does not know that there are other groups until one gives it the table of volumes, and the
restore had read the table by then.

**Fix.** None tried. The restore could wait for the groups that its backup names.

**Cost.** None.

**Test.** The cases `at once` of `test_two_lost_volumes_are_restored_above_those_that_have_survived`, which are expected
failures. The others wait for the table.
