# Watches went deaf after a walk of a large tree

Bug: stress1
Found by: a tester who tried large sizes

**How it showed.** Once a client had listed 100,000 folders, its watches heard nothing more.

**Cause.** At that limit the server forgets which folders it sends hints for, and says nothing. Watches were compared with the share only after a
known gap.

**Fix.** The watches of a volume take turns to be compared with the servers' inodes, 200 inodes a second, and each asks for its hints again at its
turn. A difference is told a second later if it is still there. A hint that is on its way thus comes first, and so does the verdict on the mount's own
change, which the kernel has told already. Late hints are dropped by their versions.

**What was weighed.** The server could report a gap when it forgets. But a gap makes the client sweep its folders, which could fill the set again
without end.

**Cost.** A request a second for each volume with a watch. With 60,000 watched files a round takes five minutes, which is how late a lost hint is then
made up for. After a known gap there is no rest.

**Test.** `test_a_watch_still_hears_after_its_client_has_walked_a_large_tree`, and `test_a_watch_on_a_file_hears_changes_of_which_no_hint_comes`.
