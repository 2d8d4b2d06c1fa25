"""A process that is larger than the cap on unconfirmed state runs ahead all the same (run/state/large_checkpoints.h)."""
import re
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.stale import NEW, Stale, proc_file, processes

LARGE = f"""exec {PYTHON} -uc 'import ctypes, mmap, os
heap = mmap.mmap(-1, 600 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
name = lambda text: ctypes.CDLL(None).prctl(15, text)
print("ready"), input()
value = open("header").read().strip()
%s'"""


class Slow(Stale):
    def __init__(self, lab, script):
        lab.client = lambda name, client=lab.client: client(name, "200ms" if name == "office" else "0ms")
        super().__init__(lab, script, "--max-undo", "256MiB")


def named(job, name):
    return [pid for pid in processes(job) if name in proc_file(pid, "comm")]


def test_it_runs_ahead_and_goes_back(lab):
    stale = Slow(lab, LARGE % 'for n in range(20): heap[0] += 1; open(f"out{n}", "w").write(value); os.stat("calm")\n'
                              'name(b"finished"), print(value, heap[0]), input()')
    eventually(lambda: named(stale.job, "finished")), stale.job.tell()
    assert stale.heal().output == f"{NEW} 20\n" and stale.centre.plain("cat out19").output == NEW


def test_it_goes_back_to_the_checkpoint_that_it_took_as_it_began_to_grow(lab):
    """P1, P4. Its append comes before that checkpoint, and its stores after."""
    stale = Stale(lab, f"""exec {PYTHON} -uc 'import mmap
print("ready"), input(), open("log", "a").write("once")
heap = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
heap[0] += 1
print(open("header").read().strip(), heap[0])'""")
    assert stale.heal().output == f"{NEW} 1\n" and stale.centre.plain("cat log").output == "once"


def test_it_is_stopped_at_the_cap_though_it_makes_no_call(lab):
    stale = Slow(lab, LARGE % 'name(b"copying")\nfor at in range(0, len(heap), 4096): heap[at] += 1; sum(range(300))\n'
                              'print(value, heap[0], heap[-4096])')
    [pid] = eventually(lambda: named(stale.job, "copying"))
    copied = int(re.search(r"Private_Dirty: *(\d+)", proc_file(pid, "smaps_rollup"))[1]) >> 10
    assert 200 < copied < 450
    assert stale.heal().output == f"{NEW} 1 1\n"


@pytest.mark.known_bug("B14", race=True)
def test_it_copies_no_more_than_the_cap(lab):
    stale = Slow(lab, LARGE % 'name(b"copying")\nfor at in range(0, len(heap), 4096): heap[at] += 1\nprint(value)')
    [pid] = eventually(lambda: named(stale.job, "copying"))
    assert int(re.search(r"Private_Dirty: *(\d+)", proc_file(pid, "smaps_rollup"))[1]) >> 10 <= 256


def test_what_it_writes_is_saved_though_it_stays_busy_and_nobody_waits(lab):
    """Its batch stays open so as to spare it a checkpoint, but not for ever."""
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.plain(f"echo {NEW} >header")
    work = 'open("out", "w").write(value)\nwhile not os.path.exists("stop"): sum(range(100000))\nprint("stopped")'
    job = office.start(LARGE.replace("600 << 20", "100 << 20") % work, stdin=subprocess.PIPE)
    job.tell()
    eventually(lambda: centre.plain("cat out", status=None).output == NEW)
    centre.plain("touch stop")
    assert job.finish().output == "ready\nstopped\n"


BUILD_SERVER = f"""exec {PYTHON} -uc 'import mmap, os, subprocess
heap, share = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE), os.getcwd()
os.chdir("/")
for _ in range(12): subprocess.run(["/bin/true"])
%s'"""


def test_it_stops_forking_while_the_servers_have_nothing_to_confirm(lab):
    client = lab.client("client")
    with_policy, without = (client.run(BUILD_SERVER % "", env={"AHEAD_POLICY_OFF": off}).stats["checkpoints"]
                            for off in ("", "await-supervisor"))
    assert with_policy < without - 5


def test_its_next_guess_is_then_put_right_all_the_same(lab):
    stale = Stale(lab, BUILD_SERVER % 'print("ready"), input(), print(open(share + "/header").read(), end="")')
    assert stale.heal().output == f"{NEW}\n"
