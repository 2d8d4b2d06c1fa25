# A configured private directory on the share ended every job

Bug: private-on-share
Found by: following the page on accounts, with a cache on the share

**How it showed.** With an entry of `private_folders` on the share, the daemon started and `ahead doctor` found nothing, but every job exited with 125.
On a shared host, `"~/.cache/ccache"` would do that to each user whose home is on the share.

**Cause.** A job treated the configuration's entries like its own `--private`, which refuses such a directory.

**Fix.** It ignores a configured entry that is on the share, where a cache needs no setting. Refusing the file at the daemon's start would not do, since `~` differs by user.
An entry that fails for another reason still ends the job, now with the key's name: a job that went on without it could use a directory that other jobs take to be theirs alone.

**Cost.** None.

**Test.** `test_a_configured_folder_stops_no_job_of_a_user_whose_home_is_on_the_share`.
