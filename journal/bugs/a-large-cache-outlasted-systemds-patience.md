# A large cache outlasted systemd's patience

Bug: start1
Found by: a developer, reading a fix

**How it showed.** By reading. systemd ends a service that is not ready in 90 s, and starts it again. A client whose cache takes longer to read would
never mount.

**Cause.** Since [damage after a clean stop](damage-to-a-cleanly-stopped-cache-was-served.md) is looked for, every start hashes the whole cache.
Before, only a start after a crash did.

**Fix.** The check asks for more time as it goes on. No limit at all would let a hung start hold up a shared host's boot.

**Cost.** None. It was not tried under a real systemd.

**Test.** `test_the_client_asks_systemd_for_time_while_it_checks_a_large_cache`.
