# Tests waited in vain for the parent of a waiting vfork child to sleep

Bug: order3
Found by: the author of the fixes for held output, in a run of the tests under load

**How it showed.** `test_a_lock_on_a_new_file_has_one_holder` failed now and then on a busy machine: its job never came to rest behind the cut link.

**Cause.** The test's own. A vfork child that guesses after its batch has closed waits for the servers, and the kernel keeps its parent in state D meanwhile.
The job had gone as far as it could, but `await_rest()` took only state S for rest.

**Fix.** A process that is in state D inside `clone` counts as asleep. Its child is looked at like any other process.

**Cost.** None.

**Test.** That test, which met the state in three of eight loops of a minute each, at a load of 140.
