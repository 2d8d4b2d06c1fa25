# A large process read a local file before its saved write

Bug: k12
Found by: the review that listed the bugs

**How it showed.** A process of 200 MiB wrote a flag on the share, synced and closed it, and read a local file that it had open. An
outsider did the reverse, and neither saw the other.

**Cause.** Such a write has no checkpoint, and so no date. Reads of open files were not checked for it, since close-to-open consistency
promises nothing of a write until its file is closed. That excuse went on after the close.

**Fix.** A close, sync, lock call, `execve` or exit, or a write with `O_SYNC`, ends the excuse for all earlier writes.

**Cost.** After such a call, a very large process takes a checkpoint or waits at its next read of an open local file.

**Test.** `test_an_open_local_file_is_read_after_a_large_process_has_saved_its_write` in `tests/system/local_disk/test_outsiders_order.py`.
