# An ordinary append was taken for `RWF_NOAPPEND`

**The problem.** Where the daemon cannot inspect its caller, `>>` got `EOPNOTSUPP` in about 2 runs of 100 of `test_no_unseen_append_is_refused_while_its_log_is_read_and_emptied`.
That error is [meant for](write-spool.md#unseen-rwf_append-and-rwf_noappend-m15) a write through `O_APPEND` whose offset cannot be the kernel's size.

**The cause.** The check borrowed `PossibleSizes`, which was made for another question and drops sizes on a guess. It lives only while the file is open. An open with `O_TRUNC` truncates before it has a handle, so if nobody had the log open just then, its zero was
noted nowhere. An appender then opened and wrote, the truncater woke up and the kernel took the zero, and the next append came at offset 0. A new test that closes the log after each record failed in 2 runs of 3 with `O_TRUNC`, and in none of 3 with `truncate`.

Reading found four more ways for the set to rise too far: a write that was noted and then failed, a mapping's write-back, a look-up's result that was noted after a smaller reply had been sent, and a `truncate` that was answered before the file was opened.

**Options.**

- Note the zero at the open too. That cures the test and leaves the other four.
- Drop the refusal. `RWF_NOAPPEND` would then append in silence.
- Ask the kernel for its size during the WRITE. A look-up can change that after the offset has been chosen, so it proves nothing.
- Keep a [floor](../src/client/fuse/pages/size_floor.h) of its own, which every size given lowers, and only a successful append raises. We did this.

**The cost.** An uncontended mutex for each reply. If a colleague makes a file grow while it is open here, `RWF_NOAPPEND` beyond the old end appends until this mount has appended.

**What it assumes.** A look-up that the kernel ignores has been overtaken by a change, which voids all earlier replies too. The kernel also ignores one during a truncation, which voids nothing if it fails. To get the error from that takes a reply from before the open,
still unapplied, with a size that a colleague has since raised.
