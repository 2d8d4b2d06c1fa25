# An upgraded single server did not hear a group of the older release

Bug: sops11
Found by: a tester of the operator's tools

**How it showed.** Group 1's single server was upgraded first. It held its volumes back until every other group had an upgraded server,
though they all answered.

**Cause.** It waits until each group has said that it has this table. Release 0.2 answers with an empty table, and no version, unless its
own is newer than the one in the question.

**Fix.** The question names the version before, so either release answers with its table.

**Cost.** None.

**Test.** `test_a_single_server_that_starts_takes_the_word_of_a_group_of_another_release` in `test_upgrade.py`, whose other release answers
as 0.2 did.
