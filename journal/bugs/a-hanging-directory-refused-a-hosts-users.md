# A hanging directory refused a shared host's users

Bug: rights14
Found by: a tester of rights

**How it showed.** A user whose first call came while LDAP hung got `EACCES` at once.

**Cause.** The server called the user unknown for any failure, a timeout too, and a client that is starting gives up on that.

**Fix.** A timeout is no longer reported so, and the client waits as in an outage.

**What remains.** A directory that is dead rather than hanging looks to the C library like one that does not know the user, so a first call is still
refused then.

**Cost.** A host's own service accounts wait too while the directory hangs.

**Test.** `test_a_user_of_a_shared_host_waits_for_a_directory_that_hangs`.
