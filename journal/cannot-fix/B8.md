# `getcwd` and the offset after an append can lag behind a colleague

Bug: B8

**What is wrong.** On the plain mount, `getcwd` gives a folder's old path until the news of a colleague's move has come. After an append, `lseek(SEEK_CUR)` leaves out what colleagues have appended since the file was opened, locked or given to `fstat`.
The bytes themselves go to the true end.

**The way round.** Lock the file around the append, and the offset is exact. For a folder, `stat` the path that `getcwd` gave and compare it with `.`, or work through `.` itself.

**Proof.** Linux answers both from its own memory, with no request: `getcwd` from its tree of names, and `lseek` from the open file. It fixes an append's offset from the size that it knows before the daemon hears of the write (`generic_write_checks`),
and the answer to a WRITE holds only a count, which may not exceed the bytes sent.

So an answer is right only if the kernel was corrected before the colleague's call returned. Cut this client's link, and let the colleague move the folder. The daemon cannot hear of that, and cannot make the kernel fail or delay `getcwd`.
It could detach every working folder whenever it is out of touch, but `getcwd` would then say that a folder which exists has been removed, which is as wrong. So the colleague's call would have to wait for this client for the whole outage,
and a closed laptop would stop all moves above its shells' folders for good. A lease does not help, since nothing stops the kernel from answering once it has run out.

For the offset, the daemon could refuse an append whose offset is not the true end. Two machines that append to one log would then get errors all the time, where the mount promises that appends from any number of clients lose nothing.
To hold the end from each open until its close would make the same closed laptop stop every other appender.

A client that waited for the servers in every request would give the same two answers.

**Test.** `test_getcwd_shows_a_colleagues_move_at_once` and `test_an_append_goes_by_the_true_end` in `tests/system/mount/test_mount_stale_answers.py`.
