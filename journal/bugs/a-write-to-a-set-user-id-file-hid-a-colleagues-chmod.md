# A write to a set-user-id file hid a colleague's `chmod`

Bug: ledger3
Found by: a tester who checked clients' records against the promises

**How it showed.** A job had a file of mode 4755 open. A colleague's `chmod 200` returned, the job wrote, and `access` then still granted the old rights.

**Cause.** A write guesses nothing. The job predicted from its cache that the write would clear the bit, and so raise `access_version` by one. On the servers the `chmod`
had raised it by one instead, so the job's later guess of that number passed, for another mode.

**Fix.** A write whose plan changes the rights guesses them first, as `ftruncate` does. An append to an inherited log can make no guess, so it waits and goes through the kernel.
If the rights are contended nothing is guessed, as before, and later looks at them ask the servers.

**Rejected.** Predicting no change at all: `stat` would show the bit, and its guess of the inode's version would pass.

**Cost.** One guess, or for an inherited log one wait, at the first write to such a file.

**Test.** `test_predicted_rights.py`.
