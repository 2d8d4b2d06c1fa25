# Rare calls on files were refused, or missed an append mode

Bug: files1 (**still open**), files2
Found by: a reading of the known deviations, and of the entry for tclient9

**How it showed.** In a job, `copy_file_range` gave `EXDEV` for any inherited file, `linkat` gave it for an outsider's `/proc/PID/fd`, `flock` of a folder gave `ENOLCK` with no
descriptor left, and `preadv2` and `pwritev2` refused most flags. `splice` and a reopening of `/dev/stdout` went by a stale `O_APPEND` once another process had changed it, so
an append through the latter overwrote the file. `sendfile` to an inherited file ignored the mode (files2).

**Cause.** Shortcuts that counted on the caller's falling back, and each descriptor's own copy of the flags.

**Fix.** Those calls wait and are left to the kernel, the flags are asked of it, and the folder is opened under a borrowed number. What the kernel copies to an inherited
file of the share is saved before the job goes on, as a write is.

**Still open (files1).** The descriptors of another process of the job. The kernel has placeholders for them, and what they stand for is in that process's private memory, so
that using one takes no lock. Under Yama only the supervisor may read that. The call fails, and loses nothing.

We tried reading the other process's table with `process_vm_readv`. As root the test passed, and so did `cat /proc/$$/fd/7` under `--chaos`. It was not kept, for reasons that
no test was written for: the read leaves no dependency, so a reader would keep a file that the other had opened on a wrong guess; it can meet a half-written entry; and Yama forbids it.

**Cost.** Those waits. A pipe of the job's that is read with `RWF_NOWAIT` becomes the kernel's.

**Test.** `tests/system/files/test_rare_file_calls.py`.

**Since.** files1 is [fixed](../proc-of-other-processes.md).
