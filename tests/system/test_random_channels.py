"""Random calls on channels and signals give in a job what they give without one. AHEAD_SEEDS asks for more."""
import os

import pytest
from harness import PYTHON, local
from process_rig import PROGRAMS

SEEDS, STEPS = range(int(os.environ.get("AHEAD_SEEDS", 10))), 200


@pytest.mark.parametrize("rtt, flags", [("0ms", []), ("4ms", []), ("2ms", ["--chaos", "10"])], ids=["near", "ahead", "chaos"])
def test_random_calls_on_channels_match_the_kernels(lab, rtt, flags):
    client, env = lab.client("client", rtt), {"TMPDIR": str(lab.scratch)}
    client.plain(": >guessed"), (lab.scratch / "guessed").touch()
    for seed in SEEDS:
        script = f"{PYTHON} {PROGRAMS}/random_channels.py {seed} {STEPS} guessed"
        expected = local(script, lab.scratch, env=env).output.splitlines()
        assert len(expected) >= STEPS
        for ours, theirs in zip(client.run(script, *flags, env=env).output.splitlines(), expected, strict=True):
            assert ours == theirs, f"seed {seed}"
