# A message on a Unix socket named the supervisor as its sender

Bug: procs15
Found by: a tester of processes and rollbacks

**How it showed.** With SO_PASSCRED, a message that followed a guess came with the pid of the job's supervisor.

**Cause.** The write was held, and the supervisor made it later.

**Fix.** That of [held writes to sockets](held-writes-to-sockets-were-not-exact.md): the process waits, and makes the call itself.

**Cost.** No further one.

**Test.** `test_a_message_on_a_unix_socket_names_its_true_sender`. When it began to pass, that was taken for a race, since the guess was open
for only 20 ms. It now sends on a cut link, where it still passes, and fails with the programs of 00b2a39c.
