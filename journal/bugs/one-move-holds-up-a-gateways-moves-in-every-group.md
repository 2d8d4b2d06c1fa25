# One move in a group that is down holds up a gateway's moves in every group

Bug: kernel4
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A group goes down during a move between two of its folders through the gateway. A move between folders of a healthy group then waits for the 30 s watched, and ends when that group is back. If the first move is within one folder, the second does not wait.

**Cause.** Linux has one lock for all the moves between folders of a file system. The ordinary mount lets its holder go (`Request::note_move_lock`), and nothing in `gateway/operations.cc` does.
By reading, the NFS server takes that lock before its look-ups, so the request that waits may be a GETATTR, a LOOKUP or the RENAME.

**Fix.** None yet. Once a volume is known to be down, answer every request about it with `EAGAIN`, those already waiting too, and a change only after it has expired. That would also cure gateway6.

**Test.** `test_a_file_moves_between_folders_while_a_move_waits_for_another_group` in `tests/system/test_gateway_rivals.py`.

**Wrong guesses.** I expected `rpc.mountd` to stop the whole gateway while group 1 is down, once its exports had expired. A volume of another group was still served 25 s into such an outage.
