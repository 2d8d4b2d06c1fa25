# A fenced reader saw the next holder's writes

Bug: mnt18
Found by: a tester of the mount

**How it showed.** A SQLite query that spanned a cut longer than `lock_lease` gave a total that the table never had, with no error.

**Cause.** A lost lock was noticed only by a check once a second, which only a request for attributes made. The kernel sends none before a
read that passes by the page cache, as those of a writable descriptor do, nor before it fills a mapping.

**Fix.** The mount remembers the newest version of the content at which it knows that its locks held. Before it shows a later one, by a read
or by its size, it asks the servers whether they still do. That rests on no time, so it also closes the second that read-only descriptors
had, and covers mappings and `sendfile`.

**Other ways.** Making the timed check at each read, or at each reconnection, would have left a window.

**Cost.** A holder of a byte range pays a round trip for each colleague's change to that file that it comes to read. A read through a
writable descriptor of a locked file now waits in an outage, as a read-only one did.

**Test.** `test_a_fenced_reader_is_not_shown_the_next_holders_writes` and
`test_a_fenced_holders_sendfile_does_not_give_the_next_holders_writes`.
