# A shut-out user's refused stores stayed before another user

Bug: page7
Found by: comparing a shared host with the release before it

**How it showed.** Alice has a file open for reading on a shared host, and Eve has it mapped. A `chmod` shuts Eve out, and she stores to her mapping. Her `msync` fails, and the servers keep the old bytes.
But Alice's descriptor went on giving Eve's, even after Eve had closed the file, while a job of Alice's read the true ones.

**Cause.** [One inode for all users](../one-inode-for-all.md). The kernel keeps a page whose saving has failed, and the file's version had not changed, so only the next open dropped it.
The test of this had been restated to read through a new open, where it used to read through an old descriptor.

**Fix.** When pages are refused while several users have the file open, they count as old. The next `read` drops them, and so does the round that refreshes idle readers.

**Test.** `test_the_refused_stores_of_a_user_who_is_shut_out_do_not_stay_before_a_reader`.
