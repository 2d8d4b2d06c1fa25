# A group vouched for a table that it had not seen

Bug: alate1
Found by: a tester of the fix for tops11

**How it showed.** Group 1, a single server, came back on a disk from before a volume had moved to group 2. A user was revoked while
group 2 was silent. When that group answered again, group 1 served its old copy of the volume, and `cat` printed what had been overwritten.
It lasted until group 2 asked for the table: a moment as a rule, but as long as group 2 could not dial out.

**Cause.** Since the fix for tops11, the revocation makes group 1's table the newest. Group 2 puts a lost move back only when it
adopts that table. Until then it answered that it had nothing newer, which counted as having been heard.

**Fix.** A single server that holds its volumes back offers its table with the question. A group has been heard only once it has answered with
a version as high as the server's present one.

**Cost.** While one group is awaited, a change of the table means that the others must answer again.

**Test.** `test_a_group_that_has_yet_to_see_the_newer_table_does_not_vouch_for_an_old_disk`.
