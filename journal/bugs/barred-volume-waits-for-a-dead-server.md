# A barred volume hangs its caller while one of its servers is down (open)

Bug: check4a

Found by: a tester of the fix for lead4

**How it showed.** `cat` in a volume that the host's certificate leaves out waited for minutes. 6784f15 does the same.

**Cause.** By reading, a link gives up only once every server has refused it.

**Fix.** None tried. One refusal that `is_barred` should be enough.

**Cost.** None.

**Test.** `test_a_barred_volume_is_refused_at_once_while_a_server_is_down`, an expected failure.
