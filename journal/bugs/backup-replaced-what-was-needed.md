# A backup replaced one that was still needed

Bug: t2, admin1
Found by: the review that listed the bugs, and a developer who was fixing or testing that area

**How it showed.** `backup FILE --volume big` replaced the only backup of the other volumes. With the guide's own file names,
Sunday's full backup made the whole week's incremental ones useless (admin1).

**Cause.** Only the cluster and the size of the old file were looked at.

**Fix.** A backup that holds a volume which the new one lacks is not replaced, and one of a later moment is kept. Any other is
renamed to `FILE.base-FINGERPRINT`, where chains find it, and removed once no backup in that folder, or in a folder that
`.needed-by` lists, builds on it. A file that cannot be read counts as needing it.

**Cost.** Room for a second full backup, until the last incremental one of the old chain is replaced.

**Test.** `tests/system/backup/test_backup_chains.py`.
