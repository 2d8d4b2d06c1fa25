# Known deviations that had no test

Bug: files6, files7, order10, chan5 and chan6, and parts of chan2, chan3 and chan4; all are **still open**
Found by: a reading of the known deviations of docs/system-calls.md

**How it showed.** Each was tried in a job, and on the mount or with the cause taken away. At first no fix was tried. [order10](load-from-before-a-change.md) has since been fixed in part.

| Bug | What the test sees | Cause | What a fix would take |
|---|---|---|---|
| files6 | A reader that calls `fstat` between its reads never meets the end of a fast log. On the mount it does | Any call but a copy drops `Program::still`, so each read asks the server and finds more | Keeping that content for the descriptor until an `open` or a lock. Merely keeping it through `fstat` was tried, and the test still failed |
| files7 | `find -newer stamp` misses a local edit that had not been made when the stamp was | The file keeps the time of the call. inotify reports no `stat`, and joins two opens in a row | The time at which the change is made, and a wait at each `stat` of such a file ([why not](../times.md#local-files)) |
| order10 | A load figure, or a byte of libc's cache, from before the job's `mkdir` was real | They are exempt from the order of looks | A wait in every program that has a locale, and at each look of `make -l` |
| chan2 | A handler of signal 64 is entered three deep | The runtime needs that signal, so the kernel never blocks it | A mask of the runtime's own for handlers |
| chan3 | No core file for a fault whose signal is blocked | The limit is raised only once a crash is confirmed, and this one cannot be caught | Never really blocking those signals |
| chan4 | A process's first pid is gone after a rollback | Only `SIGKILL` reaches it on a mount that does not answer, so it cannot become a relay | Holding the rollback up until that mount answers |
| chan5 | The holder of a mutex keeps its own priority | Such mutexes are made of plain waits | The kernel's ids in the mutex, which a rollback changes |
| chan6 | 1,999 of 2,000 signals, with sixty threads under `--chaos` | [The log has 64 slots, and had 32 then](signal-came-twice-to-threads.md) | A slot for each thread |

**An attempt at files7** gave every held write the time at which it is made. Both of its tests passed. But a file of the share that the job wrote after editing its local source was
then 0.40 s older than that source, at a round trip of 400 ms, so `make` would build it again. It was taken back.

**Three are what a run that waited gives**, and tests now show both: a signal whose handler only a wrong guess had set ends the program; a deadlock on the share is not
detected; and a long `write` that a colleague overtakes after 15 s of silence does not succeed.

**Test.** `tests/system/files/test_file_deviations.py`, the last six in `tests/system/processes/test_process_deviations.py`, and
`test_a_look_at_what_nearly_every_program_reads_follows_the_change_before_it` in `tests/system/local_disk/test_outsiders_order.py`.
