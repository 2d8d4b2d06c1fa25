"""One job in two volumes, on two groups of servers. See docs/internals/ordering.md; tests/sim/volumes has the rarer faults."""
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2)


def make_volumes(lab):
    lab.volume("create", "one", group=1)
    lab.volume("create", "two", group=2)


@TWO_SINGLE_SERVERS
def test_a_wrong_guess_in_one_volume_keeps_its_writes_off_the_disks_of_another(lab):
    lab.volume("create", "work", group=2)
    stale = Stale(lab, f"{PAUSE}; echo begun >work/before; value=$(cat header); echo $value-derived >work/made-from-$value;"
                       "echo $value-noted >log; echo $value-last >work/last; cat work/last")
    assert stale.heal().output == f"{NEW}-last\n"
    assert stale.centre.plain("cat work/* log").output == f"begun\n{NEW}-last\n{NEW}-derived\n{NEW}-noted\n"
    assert lab.on_server_disk(f"{NEW}-derived")
    assert not any(lab.on_server_disk(text) for text in (f"{OLD}-derived", f"made-from-{OLD}", f"{OLD}-noted", f"{OLD}-last"))


@TWO_SINGLE_SERVERS
def test_alternating_writes_are_put_in_order_without_the_client(lab):
    """A colleague never sees the second log ahead of the first."""
    make_volumes(lab)
    office, centre = lab.client("office"), lab.client("centre")
    office.run("ls -l one two; : >one/log; : >two/log")
    job = office.start(f"{PAUSE}; for i in $(seq 20); do echo $i >>one/log; echo $i >>two/log; done", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    office.link("--rtt", "4s")
    job.tell("\n")
    await_rest(job)
    # Writes that waited for each other at the client would need forty of these round trips.
    seen = []

    def is_finished():
        seen.append([len((centre.mount / name).read_text().split()) for name in ("two/log", "one/log")])
        return seen[-1] == [20, 20]

    eventually(is_finished, 40)
    assert all(second <= first for second, first in seen)
    office.link("--rtt", "0ms")
    job.finish()


RACER = """import os, sys, time
mine, theirs, rounds = sys.argv[1], sys.argv[2], int(sys.argv[3])
start = float(sys.stdin.readline())
for i in range(rounds):
    time.sleep(max(0, start + i * 0.06 - time.time()))
    os.mkdir(f"{mine}/{i}")
    print(int(os.path.exists(f"{theirs}/{i}")), end="")
"""


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("second", ["job", "plain"])
def test_two_clients_that_each_write_one_volume_and_read_the_other_never_both_miss(lab, second):
    make_volumes(lab)
    (lab.scratch / "racer.py").write_text(RACER)
    ann, bob = lab.client("ann", "10ms"), lab.client("bob", "10ms")
    jobs = [ann.start(f"{PYTHON} {lab.scratch}/racer.py one two 40", stdin=subprocess.PIPE),
            (bob.start if second == "job" else bob.start_plain)(f"{PYTHON} {lab.scratch}/racer.py two one 40", stdin=subprocess.PIPE)]
    start = time.time() + 0.3
    for job in jobs:
        job.tell(f"{start}\n")
    saw = [job.finish().output for job in jobs]
    assert [len(each) for each in saw] == [40, 40] and ("0", "0") not in zip(*saw)


@TWO_SINGLE_SERVERS
def test_a_build_across_volumes_is_right_under_chaos(lab):
    make_volumes(lab)
    ann = lab.client("ann", "5ms")
    ann.plain("cp /bin/cat one/cat; for i in $(seq 12); do echo source $i >one/$i.c; done")
    (ann.mount / "two/Makefile").write_text("all: $(patsubst ../one/%.c,%.o,$(wildcard ../one/*.c))\n"
                                            "%.o: ../one/%.c\n\t../one/cat $< >$@\n\tflock ../one/lock cp $@ ../one/$*.cached\n"
                                            "\techo $* >>../log\n")
    bob, wrong_guesses = lab.client("bob"), 0
    # One build in two hundred is spared by chance. Every build must be right.
    for _ in range(4):
        wrong_guesses += ann.run("make -s -j4", "--chaos", "10", cwd="two").stats["wrong_guesses"]
        bob.plain("for i in $(seq 12); do cmp one/$i.c two/$i.o; cmp one/$i.c one/$i.cached; done;"
                  "test \"$(sort -n log)\" = \"$(seq 12)\"; make -q -C two")
        ann.plain("rm log one/*.cached two/*.o")
    assert wrong_guesses > 0


@TWO_SINGLE_SERVERS
def test_a_job_that_waits_for_a_group_that_is_down_holds_up_nobody(lab):
    make_volumes(lab)
    ann, bob = lab.client("ann"), lab.client("bob")
    ann.run("echo tool >two/tool; echo first >one/out")
    job = ann.start(f"cat two/tool; {PAUSE}; cat two/tool >>one/out; echo done >>one/out", stdin=subprocess.PIPE)
    assert job.read_line() + job.read_line() == "tool\nready\n"
    lab.server(2, "kill")
    job.tell("\n")
    await_rest(job)
    assert bob.run("echo second >>one/out; mkdir one/more; cat one/out").output == "first\nsecond\n"
    lab.server(2, "start")
    job.finish()
    assert bob.plain("cat one/out").output == "first\nsecond\ntool\ndone\n"


@pytest.mark.lab(servers=6, groups=2)
def test_killing_either_sequencer_loses_and_doubles_nothing(lab):
    make_volumes(lab)
    ann, bob = lab.client("ann", "10ms"), lab.client("bob")
    ann.plain("echo 0 >one/log; echo 0 >two/log")
    job = ann.start("while [ ! -e stop ]; do echo $(($(tail -n 1 two/log) + 1)) >>one/log; tail -n 1 one/log >>two/log;"
                    "sleep 0.02; done")

    def lines(name):
        return (bob.mount / name).read_text().split()

    for volume in "two", "one":
        so_far = len(lines("two/log"))
        eventually(lambda: len(lines("two/log")) > so_far + 10)
        victim = lab.leader(volume)
        lab.server(victim, "kill")
        so_far = len(lines("two/log"))
        eventually(lambda: len(lines("two/log")) > so_far + 10)
    bob.plain("touch stop")
    job.finish()
    assert lines("one/log") == lines("two/log") == [str(number) for number in range(len(lines("one/log")))]
