"""A pytest plug-in of `./dev shake`, which makes each test late at random, as tests/shake does the programs."""
import functools
import random
import time

from .job import Job
from .lab import Lab

chance = random.Random()
lateness = 0.0


def pytest_runtest_setup():
    """Half of the tests are never late, and so overtake the programs' background work."""
    global lateness
    lateness = chance.choice([0.0, 0.4])


def make_late(owner, name):
    method = getattr(owner, name)

    @functools.wraps(method)
    def late(*arguments, **options):
        result = method(*arguments, **options)
        if chance.random() < lateness:
            time.sleep(chance.uniform(0, 0.15))
        return result
    setattr(owner, name, late)


for step in (Job, "__init__"), (Job, "tell"), (Job, "read_line"), (Lab, "command"):
    make_late(*step)
