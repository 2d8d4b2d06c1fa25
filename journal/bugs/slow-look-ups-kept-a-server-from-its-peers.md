# Slow look-ups kept a server from its peers

Bug: review9
Found by: a reviewer

**How it showed.** With the first name server down, a restarted server never heard its peers.

**Cause.** It gives a dial 2.4 s, and each dial began a look-up of 5 s.

**Fix.** A look-up outlives its dial, and the next dial uses the answer. etcd looks its peers up by itself.

**Cost.** None.

**Test.** `test_a_restarted_server_finds_its_peers_though_look_ups_are_slow`.
