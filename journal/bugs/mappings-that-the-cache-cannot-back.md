# Mappings that the cache's files cannot back

Bug: x7, x8
Found by: the review that listed the bugs

**How it showed.** With the cache on a `noexec` disk, a job could run no program of the share (x7). And `mmap` gave
`ENOMEM` at about 4 GiB of files whose blocks lie apart (x8).

**Cause.** A job maps the cache's segments, one kernel mapping for each run of blocks. The kernel refuses `PROT_EXEC` on
such a disk, and allows a process 65,530 mappings.

**Fix.** A process may map 16,384 pieces of the cache, and none of a `noexec` one. A mapping that would need more is
read into one piece of memory if it is of 4 MiB or less, and is otherwise made through the mount.

**Cost.** In those two cases a large mapping waits a round trip, and a small one takes memory.

**Test.** `test_a_job_runs_the_shares_programs_though_its_cache_is_on_a_noexec_disk`,
`test_a_job_maps_five_gibibytes_of_files_whose_blocks_lie_apart`, and the one after each.
