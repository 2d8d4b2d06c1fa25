# Storing the same bytes left the old time

Bug: user7
Found by: a tester who worked as a user

**How it showed.** A generator rewrote its output through a mapping, with the same bytes. The file stayed older than its input, so `make` ran it every time.

**Cause.** Stores were found by comparing pages with a shadow, and these made no difference.

**Fix.** [Leased mappings are gone](a-store-that-msync-had-saved-was-lost.md). The kernel finds a store by its fault.

**Test.** `test_a_store_of_the_same_bytes_gives_the_file_a_new_time`.
