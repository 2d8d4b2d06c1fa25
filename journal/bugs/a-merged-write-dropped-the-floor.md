# A merged write dropped its stream's floor

Bug: vfs4
Found by: a tester of file calls

**How it showed.** One thread wrote an object, overwrote a progress record, and edited the source. With a colleague listing now and then,
some sources were older than their objects.

**Cause.** A merge gives an early mutation of a batch a later time. The sequencer took that for the stream's having caught up, and left the
mutations behind it their old times.

**Fix.** A floor is dropped only by a batch whose least time has passed it.

**Elsewhere.** The merged write itself came before the object in its batch, and so did not follow when that was restamped. A write is no
longer merged across another file's in its process's past.

**Cost.** A program that rewrites two files by turns sends each write.

**Test.** `test_one_program_that_writes_two_files_in_turn_leaves_the_second_newer` and
`test_a_source_that_is_overwritten_before_and_after_its_object_is_the_newer`.
