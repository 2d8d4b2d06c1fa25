# An unseen write beyond the end was appended

Bug: m15
Found by: the review that listed the bugs

**How it showed.** A program that the daemon cannot inspect opened a log of 3 bytes with `O_APPEND`, and wrote at offset 5 with `RWF_NOAPPEND`. The bytes went to offset 3.

**Cause.** FUSE does not pass that flag on. The daemon recognised it only by an offset below [every size that the kernel may have](../size-floor.md).

**Fix.** An append comes at the kernel's size, so an offset above every size that the kernel may have had gives the flag away too. That write is made at its offset. In case the bound is ever wrong,
it is refused rather than overwrite anything, as one that may be an unseen append is.

**Cost.** None.

**What remains.** At an offset that may be the kernel's size, the request is bit for bit that of an append, and is taken for one. The bound does not fall while the file is open, since a reply with an older size may still be on its way.
A shared host has no such bound, since another user's write can raise the kernel's size.

**Test.** `test_an_unseen_pwritev2_can_set_o_append_aside_beyond_the_end`. `test_no_unseen_append_is_refused_while_its_log_is_read_and_emptied` guards ordinary appends.
