# A follower whose disk hung held its readers up

Bug: tcore5
Found by: a tester of the servers under faults

**How it showed.** A client's fetch from such a follower waited for as long as a colleague kept changing something.

**Cause.** A client leaves a follower that is silent. This one went on applying entries in memory and sending their changes.

**Fix.** A server refuses a second connection on which one step of a fetch has taken over a second. The client then asks the sequencer.

**Cost.** A server that is so overloaded sends those clients to the sequencer for 5 s.

**Test.** `test_a_follower_whose_disk_hangs_holds_no_reader_up` in `test_hung_disks.py`.
