# A volume that a host may not use hung its caller

Bug: lead4
Found by: the system tests

**How it showed.** On a shared host whose certificate leaves a volume out, `cat` of a file there waited out its patience, where
it had failed at once.

**Cause.** The servers refuse such a host as they do a user whom the directory does not know. Since the fix for tcore8, a client
waits that out.

**Fix.** The refusal says that it is for good.

**Cost.** A member is added to `Refusal`. With a server from before it, the caller still waits.

**Test.** `test_the_certificate_limits_which_volumes_the_host_uses`.
