# A closed file was renamed without its stores

Bug: rest1
Found by: a tester of the fixes to the mount

**How it showed.** A program mapped a file, closed it, stored more than its quota allowed, unmapped it, and renamed it over the good version. Every call succeeded, and the file held zeros.

**Cause.** `rename` and `link` asked only the `OpenInode` about losses, and that ends with the mapping. The note that outlasts it was read only by `fsync`.

**Fix.** They read that note too, and so does the `rename` of a folder above the file. It is reported once, as Linux does such errors, and ends when the file is emptied.

**Cost.** A file that has been mended without a truncation or an `fsync` fails one `rename`.

**Later.** The note was only in the daemon's memory, and jobs did not read it. It is now a file in the client's folder. A job's `rename` or `link` is left to the mount if it names the file, or a folder that was above it at the loss.
Sending all of a job's renames of folders there, as for an open file's loss, would have rolled each back for as long as one note stayed unread.

A test of that found a third way. Stores that are still in the kernel's pages go with the daemon, and the linker's `rename` on the new mount succeeded. So a file gets a note at the first page that could be stored to, until its last writer has gone.
The next daemon of the same boot fails one `rename` by which such a file would replace another, even if nothing had been stored. It does not fail an `fsync`, since before Linux 6.6 every database that is read has such a note.

A job ends if a change through the mount gives `EIO`, since the servers may have saved it. That took in these refusals, though nothing had been sent. So the runtime [asks the mount](../../src/wire/protocol/refused_naming.h) which it was.

**Other ways.** Keeping the `OpenInode` would keep its count of losses, and fail every later `fsync` of a job's.

**Test.** `test_a_closed_file_whose_stores_were_refused_is_not_given_a_name_unawares`.
