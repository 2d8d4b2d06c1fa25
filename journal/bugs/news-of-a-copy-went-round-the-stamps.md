# News of a copy went round the stamps

Found by: the seeded test of copiers and removers

**How it showed.** One process printed a file to a terminal that took nothing, another removed the original, and a kill lost both. Six of 29
channels did that, after the listed bugs of the kind were fixed.

**Cause.** A backlog outlasts everything that has a stamp. A closed pipe's end and a private folder's name are forgotten once released, and
a pipe of the kernel's has no stamp. `SIGCHLD` dropped the child's output on purpose. And a kernel's pipe closes as its checkpoint goes,
just before the output is made.

**Fix.** Whoever destroys a file counts as having heard of all standard output whose batch has passed, as was so for relayed output.
`SIGCHLD` tells of its own child's output.

**Tried and rejected.** On paper: marking each way out. That list has no end.

**Cost.** While a terminal is stopped, a removal or overwrite by an unrelated process of the job waits too. Creating and appending do not.

**Test.** `tests/system/rollback/test_copiers_and_removers.py`, above all `output-terminal-kill`.
