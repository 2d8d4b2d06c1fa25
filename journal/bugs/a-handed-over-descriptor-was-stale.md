# On a shared host, `fstat` failed on a descriptor that another user had opened

Bug: uclient8, vmount2
Found by: a tester of the clients

**How it showed.** `sudo cat <~/in >~/out` gave "Stale file handle" if the home folder was closed to the second user, or the file had been removed. `read` and `write` worked.

**Cause.** The request for `fstat` names no open file, so it went to the caller's client, for which the file was out of reach.

**Fix.** It does name the node, and a file's node belongs to one user. If the file is out of the caller's reach, and that user has the node open, that user's client answers. At first it always did, and missed the caller's own `fchmod` (vmount2). No path leads anybody else to that node.

**Cost.** Such an `fstat` takes a round trip. A file that was opened for reading while it was being run has a node of all users, and is still asked about as the caller.

**Test.** `tests/system/shared_host/test_shared_host_descriptors.py`.
