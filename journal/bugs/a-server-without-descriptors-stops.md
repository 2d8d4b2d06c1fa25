# A server that has no descriptor left stops

Bug: serverb5 (open; what c16 left)

**How it showed.** A server whose limit on open files was lowered while it ran stopped with "Too many open files". With
a limit of 150, `ahead volume create` took a server's last descriptors at the ninth volume, and did not return.

**Cause.** A failure to write a file of the store or the cluster is fatal, whatever its reason, and nothing compares the
number of volumes with the limit. Connections can no longer bring this about. Nothing that was saved is lost.

**Fix.** None yet. Each volume takes about 14 descriptors when it is empty; raise the limit.

**Cost.** None.

**Test.** `test_a_server_outlasts_a_spell_without_descriptors`, which is expected to fail.
