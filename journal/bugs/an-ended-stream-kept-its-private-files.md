# A stream that came back changed leased files without a recall

Bug: serverb1
Found by: a tester of the first fixes

**How it showed.** A user's job wrote a file and ended. A colleague leased the folder. The user then sent batches under
the old stream's number, and changed the file while the colleague went on reading the old content.

**Cause.** A file that is private to a job is left out of colleagues' leases, and its job recalls nothing. The mark stays
in the row when the stream ends, and counted again as soon as a stream of that number was live.

**Fix.** The end of a stream is noted in the table of used numbers, and such a stream has no private files. It is not
refused, since an honest client that has been silent for 30 days comes back in the same way. Nothing is known of streams
that ended before version 8.

**Cost.** One more bit in table `U` for each stream that has changed something, which is a row for each client that does.

**Test.** `AStreamThatEndsAndComesBackHasNoPrivateFiles` in `tests/unit/server/read_leases_test.cc`.
