# An option that was given twice was dropped

Bug: tools5
Found by: a tester of the operator's tools

**How it showed.** `ahead backup --volume a --volume b` saved only b, and exited with 0. `--volume ''` saved only the root volume.

**Cause.** Every option collected all its values, for the sake of the few that may be repeated, and the others read the last.

**Fix.** A parameter now says that it may be repeated, as in `--exclude PATTERN...`. Any other refuses two different values, or an empty one. The
parser of `ahead run` had the same mistake, and follows the same rule.

**Cost.** A script that overrode an option by giving it again gets status 2.

**Test.** `test_an_option_that_is_given_twice_is_obeyed_or_refused` and `test_what_could_mean_two_things_is_refused`.
