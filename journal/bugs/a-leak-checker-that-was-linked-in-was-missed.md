# A leak checker that was linked in or preloaded was missed

Bug: user4
Found by: a tester of an engineer's daily work

**How it showed.** With `-static-libasan`, `-static-liblsan` or `LD_PRELOAD=libasan.so`, a correct program ended with "LeakSanitizer has encountered a fatal error".

**Cause.** The checker traces its own process, so it must run on the plain mount. It was known only by `__asan_init` or `__lsan_init` among the dynamic symbols.

**Fix.** It is known by its library's name in `DT_NEEDED` or `LD_PRELOAD`, which covers a plain `-llsan` too. A program with a `PREINIT_ARRAY` is searched for that very message, which `strip` leaves.

**What remains.** A checker that only another library needs, or whose file has been renamed, is still missed, and says so as it exits.

**Cost.** At each `execve`, a pass over the environment and a small read for each library that the program names. Not timed.

**Test.** `test_a_sanitized_program_that_does_not_leak_passes`. Its case for `-static-liblsan` had failed for another reason, on local disk too:
GCC 12's checker crashes when it cannot look up `cfree`. The test now links a library that has one.
