# A child's signal came after its parent had waited for it

Bug: vjob3; vjob5 is **still open**
Found by: a tester of the fixes to signals

**How it showed.** A child signalled its parent and exited. The parent waited for it, put the default action back, and died of that signal.

**Cause.** A signal within the job is left in its memory, and the runtime's own signal tells the target to look. If that came just as `wait4` woke, it was
used up. A trapped call sends it again as it ends, but one on the fast path did not, so the program's next call found the signal too late.

**Fix.** The fast path sends it again too.

**Still open (vjob5).** In a parent with a second thread the signal is still late in about one turn of twelve. By reading, the runtime's signal goes to the process,
so the idle thread can take it. The leaving thread would have to look for itself. That has not been tried, since every call passes there.

**Cost.** None to speak of.

**Test.** `tests/system/test_signals_before_a_wait.py`.
