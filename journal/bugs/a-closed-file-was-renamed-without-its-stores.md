# A closed file was renamed without its stores

Bug: rest1
Found by: a tester of the fixes to the mount

**How it showed.** A program mapped a file, closed it, stored more than its quota allowed, unmapped it, and renamed it over the good version. Every call succeeded, and the file held zeros.

**Cause.** `rename` and `link` asked only the `OpenInode` about losses, and that ends with the mapping. The note that outlasts it was read only by `fsync`.

**Fix.** They read that note too, and so does the `rename` of a folder above the file. It is reported once, as Linux does such errors, and ends when the file is emptied.

**Cost.** A file that has been mended without a truncation or an `fsync` fails one `rename`.

**What remains.** The note is the daemon's memory, so a restart forgets it. A job's `rename` of a file that a plain program has closed does not read it.

**Other ways.** Keeping the `OpenInode` would keep its count of losses, and fail every later `fsync` of a job's.

**Test.** `test_a_closed_file_whose_stores_were_refused_is_not_given_a_name_unawares`.
