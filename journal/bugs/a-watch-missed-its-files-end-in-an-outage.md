# A watch did not hear that its file went during an outage

Bug: mnt4
Found by: a tester of the mount

**How it showed.** A watched file was replaced or removed, or a watched folder removed, while the client was reconnecting. The watch heard nothing,
then or later.

**Cause.** The comparison after a gap passed over an inode that it could not fetch, and had no case for one without links. It also told a `chmod` as
new content.

**Fix.** A watch keeps three versions for each entry, so that a comparison can say what kind of change it was. An inode's end is echoed under a name
in the daemon's own folder, since its parent may have gone too. The servers say the same of a removed inode as of one behind a closed folder, so the
folders above are asked for with it: it has ended if the nearest that answers is open to the user.

**Cost.** None beyond that of [the regular check](watches-went-deaf-after-a-large-walk.md).

**What remains.** A close that was not heard cannot be made up for, since the servers keep no record of closes. A job watches a file by its number, so
no folder above it is known, and it hears of a missed removal only while the servers still keep the removed file.

**Test.** `test_a_watch_hears_that_its_file_went_while_the_servers_were_away`.
