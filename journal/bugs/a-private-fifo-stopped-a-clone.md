# A colleague's private FIFO stopped a clone

Bug: rights9
Found by: a tester of rights

**How it showed.** A tree with a FIFO or socket of mode 0600 could not be cloned, even with `--skip-unreadable`. `cp -a` copied it.

**Cause.** The sequencer wanted the right to read an original of any kind.

**Fix.** It wants that only of files and folders. The others hold nothing that `stat` does not show.

**Cost.** None.

**Test.** `test_a_colleagues_private_socket_or_fifo_does_not_stop_a_clone`.
