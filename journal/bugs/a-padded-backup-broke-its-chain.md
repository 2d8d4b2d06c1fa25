# A backup that a tape had padded broke its chain

Bug: sops15 (c)
Found by: a tester of the operator's tools

**How it showed.** A full backup with zeros after its end verified, but the incremental one that was built on it said that it was damaged or
had been replaced.

**Cause.** Its fingerprint took the zeros for further records.

**Fix.** The fingerprint ends at the first empty record. One that counts the padding is still accepted for a base.

**Cost.** None.

**Test.** `test_a_chain_whose_files_a_tape_has_padded_with_zeros_is_restored` in `test_backup_chains.py`.
