# A job of an older release was given the daemon's memory

Bug: host6
Found by: a review of the fixes for shared hosts, locks and revocation

**How it showed.** By reading. The daemon served an `ahead run` of release 0.2, though docs/formats.md says that the two must be of one release.

**Cause.** That was meant to last only while the shared memory kept its layout, and the table of leases has changed since. Such a job would
have noted its reads in the wrong places. It also does not report its open files (k4), or guess its user's groups (p2).

**Fix.** Only a job of the daemon's own version is given the descriptors of that memory, without which no `ahead run` starts. The socket still
answers 0.2's messages, which it checks like any others. The version has been raised, and the tests read it from the source.

**Cost.** The job socket's version is 812. After an upgrade the daemon must be restarted, as the guide says.

**Test.** `test_only_a_job_of_this_release_is_given_the_daemons_memory`.
