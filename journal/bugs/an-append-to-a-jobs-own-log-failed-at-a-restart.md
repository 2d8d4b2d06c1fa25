# An append to a job's own log failed at a restart

Bug: daily2
Found by: a tester of the clients in daily use

**How it showed.** Under `ahead run -- script >>log 2>&1`, an `echo line >>log` or `echo line >>/dev/stderr` failed if the daemon was stopped or killed during it. A script with `set -e` then ended.

**Cause.** A file that the job has inherited for writing is written through the mount. `write_on_mount()` makes an append as a change of the job only if the file has mappers, and cannot repeat any other.

**Fix.** None yet: it is open.

**Test.** `test_an_append_by_name_outlasts_a_restart`.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
