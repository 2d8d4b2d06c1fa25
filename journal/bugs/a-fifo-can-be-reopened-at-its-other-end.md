# On a shared host, a FIFO that is open to a user at one end is open at both (open)

Bug: host2

**How it showed.** Eve may only write to a FIFO of mode 0622. She opens it, and opens `/proc/self/fd/N` for reading. It was
found while fixing s11.

**Cause.** That open sends the daemon no request, and she must have the common node in order to write.

**Fix.** None was found but `default_permissions`: see [host1](a-searchable-folder-can-be-watched.md). Refusing such users
altogether would break the FIFOs that are meant for them.

**Cost.** None.

**Test.** `test_a_fifo_that_is_open_for_writing_cannot_be_opened_again_for_reading`, an expected failure.
