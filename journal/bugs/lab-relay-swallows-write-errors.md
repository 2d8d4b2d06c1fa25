# The lab's relay hid from a writer that its peer had gone

Bug: checker1
Found by: the promise check

**How it showed.** In a lab with `--peer-rtt`, a server that came back with an old etcd folder did not rejoin. That fault was then
left out of random runs.

**Cause.** The relay passed a closing on only as the end of input, and dropped whatever was written to the closed end, for ever.
TCP would answer with a reset. An etcd stream only writes, so it very likely kept sending to the dead member's connection. The
swallowed error is shown by the test; that it was what kept the server out is inferred.

**Fix.** Once a write to one end has failed, the relay closes the writer's socket. That follows what the dead end had sent, and so
obeys the link's delay and its cuts.

**Cost.** None; only labs have a relay.

**Test.** `ASenderThatNeverReadsLearnsThatTheReceiverHasGone` and `ACutHoldsTheNewsThatTheReceiverHasGone` in
`tests/unit/lab/link_test.cc`.
