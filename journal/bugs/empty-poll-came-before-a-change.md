# A poll that found nothing came before the job's earlier change

Bug: order6
Found by: a reading of the fix for outputb4, which tried thirty ways to look

**How it showed.** A job raised a flag, on the share or on local disk, and then polled a FIFO or an inotify watch. An outsider wrote there and then
looked for the flag. Each missed the other. `FIONREAD` did the same.

**Cause.** Reading from the outside waited, but being told that there is nothing to read did not. It is a look too, and one that cannot be repeated.

**Fix.** `poll`, `select`, `epoll_wait` and `FIONREAD` first wait for the process's unconfirmed changes and output, if they ask about input that an
outsider can send. The job's own channels, eventfds and timers need no wait, so ordinary event loops still run ahead.

**Cost.** A round trip for such a poll after a change. A process that has once put such a descriptor into an `epoll` set pays it for all its sets.
`xargs` polls all its descriptors as it starts, so on a terminal it pays once.

**Test.** The first five cases of `test_a_look_follows_the_change_before_it` in `tests/system/local_disk/test_order_of_uncommon_local_reads.py`.
