# A padded backup was cleared away while an incremental one needed it

Bug: bserv8 (made by the fix of sops15, and never released)
Found by: a tester of that fix

**How it showed.** An earlier release had made an incremental backup on a base that a tape had padded. Replacing the base deleted it.

**Cause.** The base was labelled with [its fingerprint without the padding](a-padded-backup-broke-its-chain.md), and the incremental backup names it by the one with.

**Fix.** A padded backup that is replaced is kept for good, as `FILE.older-N`, where both fingerprints find it.

**Cost.** The operator has to delete it.

**Test.** `test_a_padded_backup_that_is_replaced_is_kept`.
