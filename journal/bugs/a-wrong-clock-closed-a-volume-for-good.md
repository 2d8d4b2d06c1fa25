# A clock that was wrong for a moment closed a volume for good

Bug: deps2
Found by: a tester of our dependencies

**How it showed.** A clock was a year behind just as a volume was first entered. It gave `EACCES` long after the clock was right.

**Cause.** The certificate was not yet valid, and a new link took that refusal as final.

**Fix.** As for [renewed credentials](renewed-credentials-left-a-volume-closed.md).

**Cost.** None.

**Test.** `test_a_volume_opens_again_once_a_wrong_clock_is_right`.
