"""One member of etcd has a flipped bit in its file, which has no checksums of its own."""
import re

import pytest
from harness import eventually
from harness.rigs.cluster import await_spare, data, load, log

# A pair as etcd keeps it: the key, the revisions at which it was made and changed, a count, and the value.
PARTS = {"name": 1, "revision": 2, "value": 3}


def flip(lab, number, key, part):
    path = data(lab, number) / "cluster/etcd/member/snap/db"
    content = bytearray(path.read_bytes())
    number_of = rb"[\x80-\xff]*[\x00-\x7f]"
    pairs = list(re.finditer(b"(" + re.escape(key) + rb")\x10%b\x18(%b)\x20%b\x2a.(.)" % ((number_of,) * 3), content, re.DOTALL))
    assert pairs
    for pair in pairs:
        content[pair.end(PARTS[part]) - 1] ^= 0x40 if part == "revision" else 1
    with open(path, "r+b") as file:
        file.write(content)


@pytest.mark.lab(servers=3, settings=["threads = 2"], seconds=150)
@pytest.mark.parametrize("key, part", [
    ("sequencer", "revision"), ("volume-1-0/sequencer", "revision"), ("volume-1-0/sequencer", "name"),
    ("volume-1-0/trimmed", "value"), ("roster", "name"), ("founding", "name")])
def test_the_member_is_rebuilt_and_nothing_is_lost(lab, key, part):
    lab.volume("create", "work")
    with load(lab) as work:
        # A sequencer's key is written anew once its server has gone, so this takes one that leads nothing.
        victim = min({1, 2, 3} - {lab.leader(), lab.leader("work")})
        lab.server(victim, "stop")
        flip(lab, victim, b"ahead/" + key.encode(), part)
        lab.server(victim, "start")
        eventually(lambda: "its etcd member is damaged, so it joins as a new member" in log(lab, victim))
        await_spare(lab.folder, 1)
        work.goes_on()
        lab.server(lab.leader(), "kill")
    assert not any("joins as a new member" in log(lab, other) for other in {1, 2, 3} - {victim})
