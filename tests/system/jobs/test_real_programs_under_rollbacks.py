"""Real programs give the same results as on local disk, however often they are rolled back."""
import os

import pytest
from harness import BIN, ROOT, local
from harness.workspace import DIGEST, write_workspace

WORKLOADS = sorted((ROOT / "tests/system/workloads").glob("*.sh"))


@pytest.mark.parametrize("workload", WORKLOADS, ids=lambda path: path.stem)
def test_the_same_as_on_local_disk(lab, workload):
    script, client = workload.read_text(), lab.client("client", rtt="4ms")
    expected = local(script, lab.scratch).output
    for chaos in os.environ.get("AHEAD_CHAOS", "25").split():
        assert client.run(f"mkdir {chaos}; cd {chaos}\n{script}", "--chaos", chaos).output == expected


@pytest.mark.parametrize("name", ["signals", "threads"])
def test_the_same_without_patched_call_sites(lab, name):
    script = WORKLOADS[0].with_stem(name).read_text()
    job = lab.client("client", rtt="4ms").run(script, "--chaos", "25", env={"AHEAD_NO_FAST_PATH": "1"})
    assert job.output == local(script, lab.scratch).output


def test_a_parallel_build_is_identical_under_thousands_of_rollbacks(lab):
    write_workspace(lab.scratch / "tree", cores=3, models=8, modules=10)
    client = lab.client("client", rtt="2ms")
    local(f"{BIN}/ahead import {lab.scratch}/tree {client.mount}/tree")
    build = f"rm -rf out; make -sj6; {DIGEST}"
    expected, rolled_back = local(build, lab.scratch / "tree").output, 0
    while rolled_back < 2000:
        job = client.run(build, "--chaos", "15", cwd="tree")
        assert job.output == expected
        rolled_back += job.stats["processes_rolled_back"]
    assert lab.client("fresh").plain(DIGEST, cwd="tree").output in expected
