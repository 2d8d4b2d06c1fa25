# A killed daemon took a job's handles with it

Bug: outage3
Found by: a tester of outages

**How it showed.** After a kill of the daemon, a job got `ESTALE` in a working folder below one of mode 0711, and from an open file that a colleague had removed.

**Cause.** The servers want a signed handle for those. Only the daemon's index had them, and the new daemon started from an older copy.

**Fix.** The job still maps the old index. As it rejoins it sends every handle that the new one lacks, with its folder, and the daemon presents them when asked.

**Not built.** Putting the old inodes into the new cache. On a shared host the daemon would then believe a user about modes and owners. The servers check a handle themselves.

**Cost.** About 80 bytes in the daemon for each such inode.

**Test.** `test_a_job_keeps_its_working_folder_and_open_files_when_its_daemon_is_killed`.
