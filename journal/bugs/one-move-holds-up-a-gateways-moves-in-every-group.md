# One move in a group that is down holds up a gateway's moves in every group

Bug: kernel4
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A group goes down during a move between two of its folders through the gateway. A move between folders of a healthy group then waits for the 30 s watched, and ends when that group is back. If the first move is within one folder, the second does not wait.

**Cause.** Linux has one lock for all the moves between folders of a file system. The ordinary mount lets its holder go (`Request::note_move_lock`), and nothing in `gateway/operations.cc` does.
By reading, the NFS server takes that lock before its look-ups, so the request that waits may be a GETATTR, a LOOKUP or the RENAME.

**Fix.** The gateway lets the holder of that lock go, as the ordinary mount does. And while only some volumes are down, a thread of the NFS server that looks up, reads, writes or asks for
attributes there gets `ETIMEDOUT`, which that server turns into "try again later". A write gets it only once it has expired. Changes of names still wait, since a second try could fail for the first's success.

[One upload](one-upload-took-all-a-gateways-threads.md) needed the same for opens.

**Cost.** NFS machines poll during such an outage, and may take some seconds to notice its end.

**Test.** `test_a_file_moves_between_folders_while_a_move_waits_for_another_group` in `tests/system/mount/test_gateway_rivals.py`.

**Wrong guesses.** I expected `rpc.mountd` to stop the whole gateway while group 1 is down, once its exports had expired. A volume of another group was still served 25 s into such an outage.
A first fix covered LOOKUP, GETATTR and RENAME, and failed: the kernel also asks for the access list under that lock.
