# A bad sector killed `verify-backup` without a word

Bug: review6
Found by: a review of the code against what it stands on

**How it showed.** `SIGBUS`, and nothing said which file of the chain was damaged.

**Cause.** Backups are mapped, so that their chunks need not be in memory.

**Fix.** A handler names the file whose mapping has faulted, and exits with 1. `MADV_POPULATE_READ` before each piece was rejected: a restore reads
the chunks again much later, when their pages may have been dropped.

**Cost.** None. A backup that ends so leaves its snapshot to expire, as one that is killed does.

**Test.** `test_a_backup_with_an_unreadable_sector_is_called_damaged`.
