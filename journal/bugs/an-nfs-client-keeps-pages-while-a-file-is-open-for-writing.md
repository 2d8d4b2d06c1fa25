# An NFS machine keeps old bytes while it has the file open for writing

Bug: gateway7. **[Cannot be fixed](../cannot-fix/gateway7.md).**
Found by: a tester of the NFS gateway

**How it showed.** While any program there had a file open for writing, everybody's later opens gave the bytes from before a colleague's save.

**Cause.** By that tester's reading, Linux's NFS client puts off dropping its pages until its last writer has closed the file, whatever the server shows it.

**Fix.** None is known. An answer that made the client forget the file, `ESTALE`, would take it from that writer.

**Test.** `test_a_colleagues_change_shows_at_the_next_open_though_the_machine_has_the_file_open`, an expected failure.

**What was tried.** Linux 6.1's server over plain ext4 gives the same old bytes: with NFS 3 and 4.1, with `noac,lookupcache=none`, and with leases on or off.
The client's `nfs_update_inode` drops no pages for a new change count or size while the file has buffered writers. A reader that took `flock` always got the new bytes.
