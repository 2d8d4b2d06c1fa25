# A read-only client sent an earlier daemon's spool

Bug: mnt12
Found by: a tester of the mount

**How it showed.** A client that was started with `read_only` over unsent writes changed the share.

**Cause.** The replay never looked at that setting.

**Fix.** It leaves the spool where it is, with a warning, for each user of a shared host too. Setting the writes aside would have made
somebody put them back by hand, where a later daemon can send them.

**Cost.** That client shows the files without those writes.

**Test.** `test_a_read_only_client_sends_no_spooled_write`.
