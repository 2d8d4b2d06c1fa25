# A script that others kept running was stale to a writer

Bug: hostb2
Found by: a tester of the first fixes

**How it showed.** On a shared host, one in fifty opens for writing of a script gave `ESTALE` while others ran it in a loop.

**Cause.** A writer who comes to a program's node (s16) is sent round again with `ESTALE`, to get their own. If the script was run in
between, that happened twice, and the kernel walks again only once.

**Fix.** The last walk gives the writer's own node, unless somebody has the program's open. Then the kernel gives `ETXTBSY`, or the file
is opened past the page cache.

**Cost.** A descriptor that is opened in that last way cannot be mapped as shared.

**Test.** `test_a_script_that_others_keep_running_is_never_stale_to_a_writer`.
