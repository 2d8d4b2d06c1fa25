# An expired certificate kept its connection

Bug: known17
Found by: a tester of the known issues

**How it showed.** Credentials that had expired went on writing, for as long as the server ran.

**Cause.** Only the handshake looked at the date.

**Fix.** A connection checks the date wherever it checks for revocation, before each read and write. A client whose credentials have been renewed
comes back with those. Servers and administrators are exempt: an administrator's certificate is made for one command, however long that takes.

**Cost.** One look at the clock for each turn of a connection.

**Test.** `test_expired_credentials_are_refused`.
