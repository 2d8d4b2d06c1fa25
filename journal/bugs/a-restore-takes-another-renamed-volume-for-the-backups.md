# A restore takes another renamed volume for the backup's

Bug: closing1
Found by: a tester of the fix for [renamed volumes](a-restore-made-a-renamed-volume-twice.md), which caused it

**How it showed.** A restore onto a new cluster was interrupted. The operator made a volume, which got the number of one that was still to come, and renamed it.
The next run put that one's files in it and exited with 0. If it had files already, every run failed, and the marker stopped all backups.
`--volume` with another share's backup likewise filled a renamed volume from one of another name.

**Cause.** Read in the code: `BackupChain::follow_renamings` went by number and folder. Nothing tied the table's entry to the backup's share.

**Fix.** That following was taken out again, so its bug is open. One team's files under another's name, with status 0, are worse than a stale twin.

**Test.** `test_restores_beside_renamed_volumes.py`.
