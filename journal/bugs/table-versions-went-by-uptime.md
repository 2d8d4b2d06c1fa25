# A draft versioned the table of volumes by a server's uptime

Bug: aserv1

Found by: a tester of the fixes to the servers

**How it showed.** With a draft of the fix for tops11, a later revocation could be dropped. The draft was never on the main
branch.

**Cause.** It took a table's least version from the monotonic clock, so a server that had run longer outranked a newer table.

**Fix.** The time of day is used.

**Cost.** None.

**Test.** `test_the_later_change_wins_though_the_lost_time_was_longer`.
