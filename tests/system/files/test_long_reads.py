"""Reads and writes that are large beside the client's cache."""
import hashlib
import random
import shutil
import time

import pytest
from harness.rigs.cache import misses

MIB = 1 << 20


@pytest.mark.parametrize("order", ["$(seq 150)", "*"])
def test_a_loop_over_folders_that_do_not_fit_in_the_cache_does_not_miss_in_each(lab, order):
    noise = random.Random(1)
    for number in noise.sample(range(1, 151), 150):
        (lab.scratch / f"tree/{number}").mkdir(parents=True)
        (lab.scratch / f"tree/{number}/wave{number}").write_bytes(noise.randbytes(60_000))
    centre = lab.client("centre")
    centre.run(f"cp -r {lab.scratch}/tree .")
    script = f"for n in {order}; do cat $n/wave$n; done | cksum"
    digest = centre.run(script, cwd="tree").output
    office = lab.client("office", settings=['cache_size = "4MiB"'])
    assert office.run(script, cwd="tree").output == digest
    before = misses(office)
    assert office.run(script, cwd="tree").output == digest
    print(misses(office) - before)
    assert misses(office) - before < 100


@pytest.mark.parametrize("cache", ["sound", "deleted"])
def test_a_long_stream_is_written_and_read_right_whatever_becomes_of_the_cache(lab, cache):
    content = random.Random(1).randbytes(48 * MIB)
    (lab.scratch / "big").write_bytes(content)
    digest = hashlib.md5(content[:-MIB] + b"x" + content[1 - MIB:]).hexdigest()
    write = f"cp {lab.scratch}/big .; printf x | dd of=big bs=1 seek={47 * MIB} conv=notrunc status=none; sync big; "
    for name, script in ("writer", write + "md5sum big"), ("reader", "md5sum big"):
        client = lab.client(name)
        job = client.start(script)
        folder, deletions = client.folder / "state/cache", 20 * (cache == "deleted")
        while deletions and job.process.poll() is None:
            if any(folder.glob("[0-9]*")):
                shutil.rmtree(folder, ignore_errors=True)
                deletions -= 1
            time.sleep(0.02)
        assert job.finish().output.split()[0] == digest
