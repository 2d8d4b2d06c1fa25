# Writes on the mount

**Design.** The kernel's write-back cache is off: it would own the file's size and time, which other clients change. The
daemon buffers instead. As in Nagle's algorithm, a write leaves at once if nothing of that file is in flight, and
otherwise gathers until the verdict or 1 MiB. That needs no timer, a log appears on other clients without a close, and
`close` costs one round trip. Reads and `fstat` lay the unsaved writes over the cache, so that `ld`, which mixes them
with writes, does not wait each time. A file's writes and locks share one stream, so the server fences both together.

**A bug that lost data.** The random differential test and 20,000 operations of fsx passed. Then a parallel build
against one server gave object files with pieces missing, in five builds of eight.

- First guess: the client had just learnt to leave known chunks out of batches. Wrong.
- A verdict sends the gathered writes from the engine's thread; `close` sends the next from its own, under the same
  mutex. But an Asio context with a concurrency hint of 1 keeps what its own thread posts in a private queue until the
  handler returns. The later batch overtook, and the server rightly skipped it.
- The mount took a skipped batch's errno from the failed one before it. There was none, so it reported errno 0, and
  `close` succeeded. The log said "writes were not saved: Success".

Both are fixed, and a test of small writes racing their verdicts fails 3 times of 3 on the old code. Neither tester
could have found it: they do one thing at a time, and seldom have a verdict arrive between a write and a close. The
lesson: an error's default must be an error.

**A refused write stayed visible**, as an independent audit found. An open kept the kernel's pages if the file's version
had not changed, and a refusal leaves it unchanged. Pages now count as a version's only if nothing has been written
since, and nothing was unsaved when they were read.

**Two opens at one moment.** The daemon noted a file's new version as it told one open to drop the old pages, and so
told the next to keep them. But the kernel drops them only when the first caller runs again, and says nothing. Its own
check of size and time nearly always hid that. With both kept the same and twelve threads opening at once, one read the
old byte within 14 rounds, in each of three runs. The suspicion came from an audit's finding that turned out to have
another cause. Every open now drops the pages until one that did so has been closed. A build on the plain mount took 3.5
to 3.8 s before, and 3.5 to 3.6 after, on a busy machine.
