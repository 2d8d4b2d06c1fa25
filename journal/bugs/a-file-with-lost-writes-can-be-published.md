# A file whose writes were lost could be published by its folder, or by a job

Bug: ccheck1
Found by: the check of the promises

**How it showed.** An outage beyond `patience` lost a write on the mount. With the file still open, its writer renamed the file's folder into the place of the old one, or ran
`ahead run mv new old`. Both succeeded, so a short file replaced the old version. Only the later `close` failed.

**Cause.** The mount's rename of a folder, and a job's batch, waited until such writes were judged, and did not ask how.

**Fix.** The mount notes the name by which a file is opened for writing, and follows its own renames. A folder's rename fails, as the file's own does, if the caller or an ancestor has
a file open that has lost writes, and that name is below the folder.

A job has been told that its rename succeeded before the daemon hears of it. So while the job's supervisor or an ancestor has such a file open, the daemon takes the name out of a step that
renames or links it, or renames any folder of its volume. The servers refuse that step, and the job is rolled back and makes the call through the mount, which judges it.
The runtime needed no change, and nothing is different until a write has been lost.

**Cost.** Only while such a file is open, and only for its writer's family. Each rename of a folder costs a job a rollback. If the file has several names, or was moved by a job or
a colleague, or was opened through `/proc`, nobody knows where it is, and the rename of every folder of that volume fails.

**Test.** `tests/system/mount/test_mount_lost_writes.py`.
