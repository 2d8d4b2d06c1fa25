# A removed file that a job had open was collected

Bug: k4
Found by: the review that listed the bugs

**How it showed.** A program in a job kept an unlinked scratch file for longer than `orphan_grace`. It then got `ESTALE`, and
what it had synced was gone.

**Cause.** The daemon told the servers to keep only what was open on the mount.

**Fix.** Twice a second the supervisor reads each process's tables of descriptors and mappings from its memory, which works
for a stopped process too, and tells the daemon if they have changed (`src/run/state/open_files.h`). Keeping all that a job
has ever used would be simpler, but `ahead shell` would then keep days of removed build outputs. A process whose memory may
not be read, because it has made itself undumpable or under Yama's `ptrace_scope` 2 or 3, [lists its files itself](an-undumpable-process-loses-its-removed-file.md).

**Cost.** A few system calls for each process twice a second, and a new message from a job to its daemon.

**Test.** `test_a_removed_file_lasts_while_a_job_has_it_open`,
`test_a_removed_file_lasts_while_a_stopped_child_maps_it_or_has_it_open_and_no_longer`.
