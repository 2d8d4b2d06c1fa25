# `--destroy=false` destroyed

Bug: tools4
Found by: a tester of the operator's tools

**How it showed.** `ahead volume delete --destroy=false` deleted a full volume, `--mirror=no` deleted files, and `host add --root=false` issued root's
credentials.

**Cause.** CLI11 lets a flag have a value, and `Arguments::has` asked only whether there was one.

**Fix.** The one function that turns CLI11's results into `Arguments` reads the value: false is off, true is on, and anything else is refused.
Forbidding values with `disable_flag_override()` was the first idea, but CLI11 takes `--destroy=`, as an unset variable leaves it, for the bare flag,
and would still have destroyed. For an option it takes the next word instead. So an empty assignment is refused before parsing. `ahead run` and `ahead
server` have parsers of their own, which already refused a flag with a value.

**Cost.** None.

**Test.** `test_a_flag_that_is_set_to_false_is_off` and `test_what_could_mean_two_things_is_refused`.
