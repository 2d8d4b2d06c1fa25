# Counting one user's holes stalls a volume

Bug: seat3
Found by: a tester of shared hosts and rights

**How it showed.** With a client of her own, a user copies her file of 4 GiB 3,000 times in one batch, punches a hole in each copy and empties it. A
colleague's save then took 12 s, and 6.5 s with half the copies. She can repeat it at will.

**Cause.** A file's first hole makes `Draft::finish` walk its whole old tree, which `bytes_to_hash` leaves out. For an emptied file that
is 0, so `Sequencer::finish_content` does the walks on the sequencer's thread if the indexes are pending. Her blocks are all alike, so rewriting one
keeps them so. Otherwise the walks count as a small content job: one for 5,000 copies of 8 GiB had not ended after 90 s.

**Fix.** A batch's job remembers the count below each index's hash, so copies cost one walk together. That also serves for what a truncation or a punch drops.
What the counting may read now keeps a job off the sequencer's thread, and makes it a large one. The job also used to keep every index that it had walked until the file was done.

The counting is not held against the batch's 256 MiB. A client cannot know whether a file has been counted yet, and the first hole in a file of 512 GiB would be refused for good.

**Cost.** The first hole in a file of over about 190 MiB, or a long cut of a sparse one, goes to another thread. A batch that names many different large files still
takes one of its user's two large jobs for as long as their indexes take to read.

**Test.** `CountingThemStallsNobodyElse`, and `Draft.CopiesOfOneFileHaveTheirHolesCountedByOneReadingOfItsIndexes`.

**Wrong guesses.** One write just before the batch did not keep the indexes in memory. It takes writers that never pause.
