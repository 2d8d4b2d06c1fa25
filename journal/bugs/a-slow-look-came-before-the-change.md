# A look whose answer was slow came before the change that it followed

Bug: order9
Found by: a reading of the code, in search of the cause of [checker2](job-and-outsider-miss-each-other-once.md)

**How it showed.** A job made a folder and asked for a local file's size. The kernel answered at once, but the process did not run again for a
round trip, as on a busy machine or when that disk is NFS. An outsider made the file longer and found no folder, and the job printed the old size.

**Cause.** A look is logged after the kernel has answered, and only if its process still has something unconfirmed. If the step had become real in
between, nothing repeated the look, and a late batch even dropped its date because no look seemed to follow it.

**Fix.** A call notes what was unconfirmed before it asks the kernel. It starts over if a date has been changed or dropped since, or if a step that has
no date has become real.

**Cost.** Now and then a `stat` or an `open` is made twice.

**Test.** `test_a_look_whose_answer_is_slow_to_come_follows_the_step_before_it` in `tests/system/local_disk/test_order_of_uncommon_local_reads.py`.
