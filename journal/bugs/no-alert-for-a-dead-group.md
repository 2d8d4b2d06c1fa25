# No critical alert fired when a whole later group was down

Bug: a14
Found by: the review that listed the bugs

**How it showed.** There was only the warning that some servers did not answer.

**Cause.** The rule missed absent figures only for volume 0, since nothing said which other volumes there were.

**Fix.** Every server exports `ahead_volume_exists` from the table, and the rule fires for a volume that nobody reports on.

**Cost.** None.

**Test.** `test_a_critical_alert_fires_when_a_whole_group_is_down` in `test_procedures_of_the_guide.py`.
