# Floors of times filled the server's memory

Bug: s7
Found by: the review that listed the bugs

**How it showed.** A user's empty batches left the server with 1.2 GB after she had gone.

**Cause.** Each stream may bring a floor of 10 KB, which was kept for a day. Nothing counted them, nor the streams on
all of a user's connections.

**Fix.** A floor ends with its stream, and a user has 16 MiB of them. Further ones are not dropped, which could leave an
object older than its source, but merge into one for all that user's streams. A user may have a million streams in use.

**Cost.** None, but for a user with 100,000 restamped streams that have not ended.

**Test.** The two `FloorsOf` cases in `tests/hostile`.
