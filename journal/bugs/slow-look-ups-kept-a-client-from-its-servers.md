# Slow look-ups kept a client from its servers

Bug: review8
Found by: a reviewer

**How it showed.** With the first name server down, a client never connected again after an outage of 80 s.

**Cause.** Each dial queued a look-up on Asio's one resolver thread, faster than they finished, until every answer came after its dial had been given
up.

**Fix.** A name has one look-up at a time, on a thread of its own, and dials use its last answer meanwhile. A name's addresses are still tried in
turn, so one that drops packets hides those after it.

**Cost.** After a name has changed its address, dials go to the old one until the look-up that they begin has ended.

**Test.** `test_a_client_finds_its_servers_again_though_look_ups_are_slow`.

**Also looked at.** The link to an office cache has one look-up at a time, and waits for it.
