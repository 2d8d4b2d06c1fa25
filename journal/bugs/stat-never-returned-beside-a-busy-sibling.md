# A stat never returned while a sibling kept replacing the file

Bug: jobs1
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** One process of a job renamed a new local file over `status` every few milliseconds. Another's `stat` of that name
returned only when the first had stopped. The [fix for k10](local-times-moved-twice.md) brought this.

**Cause.** The call waited for the held name to be made, and started over. By then the name was held again, for the next file.

**Fix.** After its second wait the call takes what the kernel has under that name. That is as new as anything that the process has heard of.

**Cost.** None.

**Test.** `test_a_stat_returns_while_a_sibling_keeps_replacing_the_local_file` in `tests/system/files/test_file_details.py`.
