# A change through the mount did not wait for a group that was down

Found by: changes that were begun 10 s into an outage

**How it showed.** A job's `fchmod` of an inherited file ended it with 125 after the client's `patience`, though the file's group had been down since long before the call (P187). With the whole link cut, it waited.

**Cause.** A change first waits if the job knows of an outage. But the daemon reports one group's outage as trouble only while something waits for it.

**Fix.** Any volume that is known to be down counts. While one is, each change through the mount to a healthy volume takes one more round trip.

**Test.** `test_a_change_waits_for_a_group_that_went_down_while_nothing_needed_it`.
