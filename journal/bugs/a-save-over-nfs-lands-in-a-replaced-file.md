# A save over NFS 4.1 lands in a file that has been replaced

Bug: kernel7
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** Somebody has a file open through the gateway, and a colleague replaces it by `mv`. Over NFS 4.1, another user then opens that name, writes, syncs and closes, with no error.
The bytes go to the removed file, and the name keeps the colleague's. If nobody has the old file open the save is right, as it was in one run each over NFS 3 and 4.0.

**Cause.** By reading: a 4.1 client opens a name that it has cached by its handle, for up to 60 s. It looks again only after `ESTALE`, which `current` in `gateway/operations.cc` does not give while anybody has the removed file open.

**Fix.** Opening a removed file for writing, truncating it and writing to it give `ESTALE`. After the first two the client looks the name up again, and the save is right. The third is for an open of which the daemon
never hears, since the NFS server has the file open in that mode already. That writer gets an error. A GETATTR still succeeds, so that readers go on.

**Cost.** One who had the file open before it was removed cannot be told from a newcomer, and can no longer write to it either.

**Test.** `test_a_save_lands_in_the_file_by_which_a_colleague_has_replaced_the_old_one` in `tests/nfs/outages_and_rivals.py`, and `test_nothing_is_saved_to_a_file_that_a_colleague_has_replaced`.

**Wrong guesses.** `fstat` of such a file can give `ESTALE` over NFS. I suspected the daemon, but on the gateway's own mount it succeeds.
