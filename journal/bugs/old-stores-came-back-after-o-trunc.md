# Old stores to a mapping came back after O_TRUNC

Bug: mnt23
Found by: a tester of the mount

**How it showed.** A mapper ended while another process opened its file with `O_TRUNC`. The file then had the mapper's pages.

**Cause.** The kernel holds page writes back during a `SETATTR`, but not during an `OPEN` that truncates, and drops the pages only after the
answer.

**Fix.** The mount holds them back itself. If the truncation passes, it has the kernel send all that are left, and drops them before it
answers. If it fails, they are written.

**Other ways.** Saving the stores before the truncation would upload what is about to be cut off. And a store during the round trip would
still bring back the old bytes of its whole page.

**Cost.** One `sync_file_range` at such an open, if the file is open for reading and writing.

**Test.** `test_earlier_stores_to_a_mapping_do_not_come_back_after_o_trunc`.
