# Answers that a user did not read filled the server's memory

Bug: sequencer3
Found by: a developer who was fixing or testing that area

**How it showed.** A user who asked for a large file on many connections and read nothing made the server keep 16 MiB
for each, and she may have 1,024. On one connection, 2,000 small wrong batches were each answered with a megabyte of
content.

**Cause.** Unsent answers were bounded only for each connection, and only by no longer reading from it, which does
nothing about what has been read.

**Fix.** Every answer and piece of news is charged to its user until it has been sent. Over 128 MiB, each of her
connections gets one answer at a time, so those that read are still served. A verdict carries no optional content for a
client that is behind. At twice the budget, a connection with over 4 MiB unread is closed.

**Cost.** A user with over 128 MiB on its way from one volume of one server is served more slowly.

**Test.** `UnreadAnswersTakeNoGreatMemory` and `UnreadVerdictsTakeNoGreatMemory` in `tests/hostile`.
