# The guide closed a port that the servers need

Bug: a11
Found by: the review that listed the bugs

**How it showed.** Behind the firewall that docs/install.md described, no job over two volumes ended.

**Cause.** Volumes call each other on port 7440, which the guide opened only to users and the administrator.

**Fix.** The guide says so, and a job that meets such a firewall now says what it waits for (a12).

**Cost.** None.

**Test.** `test_the_ports_that_the_guide_lists_are_enough` in `tests/system/operating/test_procedures_of_the_guide.py`.
