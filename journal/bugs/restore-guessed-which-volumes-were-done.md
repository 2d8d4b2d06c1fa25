# A resumed restore guessed which volumes were done

Bug: a5, a6
Found by: the review that listed the bugs

**How it showed.** A resumed restore failed for good on a volume that held only volumes. It silently passed over a volume that
somebody had made and written to meanwhile. An interruption could also leave the wrong mtime on a volume's parent folder.

**Cause.** It took "empty" for "not yet restored" and "not empty" for "done". Times were read from the share, and put back in a
later batch than the one that changed them.

**Fix.** The marker in the root is a folder, with a record for each volume that has had its progress folder. A volume is done if
it has that record and no progress folder. Any other must be empty; if it is not, the others are restored and the command fails. A
parent's mtime is put back in the batch that changes it.

**Cost.** Two more commits for each volume. A restore of several volumes that 0.2 began is finished with `--volume`.

**Test.** `tests/system/backup/test_restores.py`, which also kills a restore at one message after another.
