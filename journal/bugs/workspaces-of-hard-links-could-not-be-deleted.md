# Workspaces of hard links could not be deleted

Bug: tools2
Found by: a tester of the operator's tools

**How it showed.** With 5,000 files of 64 names each, `volume delete --destroy` and `import --mirror` failed with "Argument list too long" every time.

**Cause.** That of [the backup with many links](a-backup-with-many-hard-links-could-not-be-restored.md): a removal was taken to cost nothing for its
file's other names.

**Fix.** Deleting a volume, a mirror, and the tidying up after a clone or a restore pass the inode that their listing brought.

**Cost.** None measured.

**Test.** `test_workspaces_that_were_made_with_cp_al_can_be_deleted`.
