# A paused client kept all dead content

Bug: packs7
Found by: a tester of the servers' disks

**How it showed.** A daemon was paused just after overwriting a file. No room returned on the server from then on.

**Cause.** The overwrite pins a view of the store, which lapsed only when that same client sent a ping. A download that was paused half way held one
in the same way.

**Fix.** A timer ends pins. A client with an unfinished answer is closed if it has neither sent nor taken a byte for 30 s, and emptied packs are
waiting. It asks again when it wakes. Backups are exempt.

**Cost.** Such a client must connect again.

**Test.** `test_a_paused_client_does_not_keep_dead_content_for_ever`.
