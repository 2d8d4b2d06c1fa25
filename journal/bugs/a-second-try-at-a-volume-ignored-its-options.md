# A second try at making a volume ignored its owner and mode

Bug: sops3
Found by: a tester of the operator's tools

**How it showed.** `volume create` failed after it had made the root. It was run again with `--mode 2770`, and succeeded, but the root was
still 755.

**Cause.** A volume that has a root keeps it.

**Fix.** The second try sets the owner and mode before it gives the name. If the first had already given that, users may have changed them,
so it leaves them and says so.

**Cost.** None.

**Test.** `test_a_volume_gets_the_owner_and_mode_of_the_try_that_succeeds` in `test_volumes.py`.
