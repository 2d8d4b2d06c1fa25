# An ordinary error on local disk ended the job

Bug: f10, f22, e11
Found by: the review that listed the bugs

**How it showed.** A size beyond the file system's limit, a write to a sealed memfd, a link across mounts (f10), a closed
folder or an unreadable file in `$TMPDIR` (f22), and scattered writes that filled its disk (e11) each seemed to work. Then
the job ended with status 125.

**Cause.** They were held as effects that cannot fail, or as tested ones that nothing tested. Room was reserved by the byte,
where each write took a block.

**Fix.** Resizes, writes past 4 GiB, and attributes of a file that the job has not made are guesses that can fail. Sealed
memfds, links across mounts, renames of old folders in a declared one, and an `fsync` of an unreadable file wait. While the
kernel changes a private folder's mode, nobody holds a new name. A write that does not continue the last reserves two more
blocks.

**Cost.** A checkpoint for each `ftruncate`, `chmod` or change of times of an existing file outside the job's own folders.

**Test.** `test_a_local_call_that_the_kernel_refuses_gives_its_error_to_the_program`,
`test_modes_in_the_temporary_folder_do_not_end_an_ordinary_users_job` and
`test_scattered_writes_that_fill_the_temporary_disk_fail_at_their_call`.
