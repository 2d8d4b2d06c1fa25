"""`ahead-lab load --builds`, which checks every verdict and fetch itself."""
import json

import pytest
from harness.rigs.cluster import finish_load, start_load


def start_builds(lab, flags):
    load = start_load(lab, f"--builds=3 --blocks=3 --rtt=10ms --cold=50 {flags}")
    assert json.loads(load.stdout.readline()) == {"at_s": 0}
    return load


@pytest.mark.parametrize("pace", ["0s", "200ms"])
def test_every_answer_to_builds_is_right(lab, pace):
    figures = finish_load(start_builds(lab, f"--time=2s --build-time={pace}"))
    assert figures["confirmed"] > 0 and figures["least_batches_of_a_client"] > 0


@pytest.mark.lab(servers=3)
def test_every_answer_to_builds_is_right_when_the_sequencer_is_killed(lab):
    load = start_builds(lab, "--time=3s --build-time=0s")
    lab.server("leader", "kill")
    assert finish_load(load)["confirmed"] > 0
