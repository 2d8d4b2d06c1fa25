# A restore just after a founding left surviving volumes without names

Bug: lead8, bserv2
Found by: the system tests

**How it showed.** Once in about 30 runs, a restore that began as soon as group 1's wiped server was up succeeded, and the volumes of group
2 below it were missing from the share. With group 2 down it happened every time.

**Cause.** A wiped server does not know that there are other groups until one gives it the table of volumes, and the restore had read the
table by then.

**Fix.** The cluster's folder knows the groups. `restore`, `volume create` and `group add` wait for each that the table has never had,
unless most of its servers answer, and none has a table
that knows it. At first any table counted, even group 1's new one (bserv2). The groups that the backup names would not do, since a new cluster need not have
them.

**Cost.** If such a group is gone for good, the operator must delete its addresses from the folder. The message says so.

**Test.** `test_commands_wait_for_a_group_that_the_first_has_forgotten` in `test_restores_of_volumes.py`, and the cases `at once` in
`test_replicas_of_ancestor_directories.py`.
