# Stores that were refused at munmap let their source be removed

Bug: none; it was listed without a test
Found by: a review of the fixes to mappings

**How it showed.** A program copied a file into a mapping, a colleague closed the copy's folder, and the program unmapped it and removed the source.
Only the job's status told.

**Cause.** Before a removal the job saved the stores of the mappings that it still had. A loss that was already noted did not count.

**Fix.** A loss is untold until `msync` or `fsync` has failed for it. Meanwhile a call that may remove or overwrite a file, or the start of a plain
program, ends the job. The error of a `close` does not count, since Python's `mmap.close()` and most others ignore it.

**Cost.** A plain program starts only once the job's stores are saved. A program that heeds only `close`, and then removes its broken copy, ends with
125, and so does an `ahead shell` at its next removal.

**Test.** `test_a_source_stays_if_the_stores_that_copied_it_are_refused_at_munmap`.
