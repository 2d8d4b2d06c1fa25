# Watches on many connections filled a server

Bug: none listed
Found by: a reading of every message

**How it showed.** One user watched 100,000 made-up folders on each of 120 connections, and the server grew by 2,087 MiB. She may have 1,024 connections.

**Cause.** The cap was for a connection. The queue to the change stream's thread had none, and everybody's news waits behind it.

**Fix.** Both are counted for the user. With 500,000 queued, her next `Watch` waits. With 2 million in all, a connection of hers that adds to over 1,000 starts afresh, as any does at 100,000.
Its client cannot foresee that, so it is told that it has missed news. The same attack now takes 482 MiB.

**Cost.** A farm under one account that watches more than that gets fewer hints, and so more rollbacks.

**Test.** `Resources.WatchesOnManyConnectionsTakeNoGreatMemory`.
