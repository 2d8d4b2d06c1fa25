# Each job listed a folder in another order

Bug: user14
Found by: a tester who worked as an engineer would

**How it showed.** `find`, `tar` and `ls -f` gave a new order in each job, so sources were compiled in another order, and archives of one
tree differed.

**Cause.** A job sorts names by a hash, which serves as the offset. Its seed was drawn for each job, so that nobody could make names
collide.

**Fix.** There is one seed, and the mount sorts by it too. Names with one hash go by their text, and each eight of them get an offset of
their own, so that they fit any buffer.

**Cost.** The mount sorts each listing. If somebody makes more than eight names collide, and they change during a listing, one of those may
be missed or repeated.

**Test.** `test_an_unchanged_folder_is_listed_in_the_same_order_each_time`.
