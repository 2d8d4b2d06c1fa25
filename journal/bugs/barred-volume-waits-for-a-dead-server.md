# A barred volume hung its caller while one of its servers was down

Bug: check4a
Found by: a tester of the fix for lead4

**How it showed.** `cat` in a volume that the host's certificate leaves out waited for minutes. 6784f15 does the same.

**Cause.** A link gave up only once every server had refused it.

**Fix.** A bar follows from the certificate alone, so the first server that says so ends the link.

**Cost.** None.

**Test.** `test_a_barred_volume_is_refused_at_once_while_a_server_is_down` in `test_shared_host.py`.
