"""What `ls -l` and `tail -f` should not have to do twice."""
import time

import pytest
from harness.rigs.order import metric
from harness.rigs.outsider import python
from harness.stale import NEW, PAUSE, Stale


@pytest.mark.lab(leases=False)
def test_a_long_listing_without_leases_asks_twice_for_each_file(lab):
    client = lab.client("client")
    client.plain("touch {1..50}")
    before = metric(lab, "batches_passed_total")
    listing = client.plain("ls -l").output
    assert metric(lab, "batches_passed_total") - before <= 2 * 50 + 20
    assert client.run("ls -l").output == listing


@pytest.mark.lab(leases=False)
def test_a_wrong_guess_after_a_long_sleep_does_not_go_back_before_it(lab):
    stale = Stale(lab, f"{PAUSE}; " + python("""import ctypes, time
open("calm").read()
fell_asleep = time.time()
ctypes.CDLL(None).usleep(100_000)
print(open("header").read(), fell_asleep)"""))
    healed = time.time()
    text, fell_asleep = stale.heal().output.split()[-2:]
    assert text == NEW and float(fell_asleep) < healed
