# A child's signal came after its parent had waited for it

Bug: vjob3, vjob5
Found by: a tester of the fixes to signals

**How it showed.** A child signalled its parent and exited. The parent waited for it, put the default action back, and died of that signal.

**Cause.** A signal within the job is left in its memory, and the runtime's own signal tells the target to look. If that came just as `wait4` woke, it was
used up. A trapped call sends it again as it ends, but one on the fast path did not, so the program's next call found the signal too late.

**Fix.** The fast path sends it again too. In a parent with a second thread the signal was then still late in one turn of twelve (vjob5), since the idle thread
could take the runtime's. So that is now sent to the thread that is leaving its call.

**Cost.** None to speak of.

**Test.** `tests/system/processes/test_signals_before_a_wait.py`.
