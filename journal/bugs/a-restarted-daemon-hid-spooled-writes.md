# A restarted daemon showed and renamed a file without its spooled writes

Bug: mnt13
Found by: a tester of the mount

**How it showed.** A daemon was restarted while a group was down. `mv draft final` then gave a colleague none of the 5,000,000 bytes that
had been written. An append in the middle of the replay had the rest set aside.

**Cause.** The daemon mounts after 5 s of an outage, or a minute, and the mount did not know which files were still to be sent.

**Fix.** The replay lists them. An open, a `stat`, a change of attributes, a `link` or a `rename` of such a file waits, as does a folder's
`rename` in its volume, a job's batch that uses it, and `syncfs`. A file leaves the list if its spool cannot be read, or only remains to be
set aside, so local trouble hangs nobody.

**Other ways.** Not mounting until all is sent is simpler, but one group that is down would then take away every volume.

**Cost.** A caller that waits asks the servers 20 times a second at most, which is how it meets `patience`.

**Elsewhere.** The replay waited until the old daemon's batches had expired by the time of day. With callers behind it, a clock that was set
back would have hung them, so that wait is now bounded by the batches' own life.

**What remains.** On a shared host, `syncfs` waits only for root's replay.

**Test.** `test_a_restarted_daemon_shows_no_file_without_its_spooled_writes` and
`test_a_use_of_a_file_comes_after_the_writes_that_are_being_sent_again`.
