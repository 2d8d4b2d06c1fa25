"""A client whose clock may stand still relies on nothing that ends by that clock (docs/internals/leases.md)."""
import re
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, PROGRAMS, eventually, local
from harness.rigs.outsider import python
from harness.stale import HALT, run_ahead

pytestmark = pytest.mark.lab(leases=True)

IS_VIRTUAL = " hypervisor" in Path("/proc/cpuinfo").read_text()


def configure(client, line):
    """In place of the lab's own word that the clock keeps running."""
    config = client.folder / "client.toml"
    config.write_text(re.sub(r"clock_keeps_running.*\n", "", config.read_text()) + f"{line}\n")
    return config


def reads_after_pauses(lab, line):
    """Each time, the office's clock stands still while a colleague replaces "old". Yields what it reads first, and then once it has caught up."""
    office, centre, pause = lab.client("office", "20ms"), lab.client("centre"), lab.scratch / "pause"
    local(f"cc -shared -fPIC -o {lab.scratch}/clock.so {PROGRAMS}/stopped_clock.c")
    office.daemon("stop"), configure(office, line)
    with open(office.folder / "environment", "a") as file:
        file.write(f"LD_PRELOAD={lab.scratch}/clock.so\nSTOOD_STILL={pause}\n")
    for top in range(5):
        pause.unlink(missing_ok=True)
        office.daemon("start")
        centre.plain(f"mkdir {top}; echo old >{top}/file"), time.sleep(1.5)
        office.plain(f"for i in $(seq 10); do cat {top}/file; sleep 0.1; done")

        stopped = time.monotonic_ns()
        office.daemon("pause"), office.link("--cut")
        centre.plain(f"echo new >{top}/file")
        pause.symlink_to(str(time.monotonic_ns() - stopped))
        office.daemon("resume")
        reader = office.start_plain(f"cat {office.mount}/{top}/file", cwd="/")
        time.sleep(0.5), office.link("--heal")
        yield reader.finish().output
        eventually(lambda: office.plain(f"cat {top}/file").output == "new\n")
        yield "new\n"
        office.daemon("stop")


@pytest.mark.unsanitized
@pytest.mark.parametrize("line", ["", "clock_keeps_running = false"])
def test_a_machine_whose_clock_has_stood_still_reads_nothing_stale(lab, line):
    if not line and not IS_VIRTUAL:
        pytest.skip("this is no virtual machine")
    assert next(reads_after_pauses(lab, line)) == "new\n"


@pytest.mark.unsanitized
@pytest.mark.known_bug("B7")
def test_one_that_trusts_its_clock_reads_nothing_stale_either(lab):
    """A machine that is not virtual does so by default. A busy one may happen to hold no lease when it is paused."""
    reads = reads_after_pauses(lab, "clock_keeps_running = true")
    assert "old\n" not in reads


@pytest.mark.unsanitized
def test_one_that_trusts_its_clock_catches_up_once_its_lease_has_ended(lab):
    reads = reads_after_pauses(lab, "clock_keeps_running = true")
    assert next(reads) and next(reads) == "new\n"


def test_such_a_machine_has_a_guess_checked_again_after_the_local_change_before_it(lab):
    """It could not tell by its clock whether the servers still held the guess true."""
    office = lab.client("office", "60ms", settings=["clock_keeps_running = false"])
    office.run(": >old; ls")
    job = office.start(f"{HALT}; [ -e old ]; : >{lab.scratch}/mine; [ -e theirs ] || echo first", stdin=subprocess.PIPE)
    run_ahead(office, job).finish()
    assert job.output == "first\n" and job.stats["rechecks"] > 0, job.stats


def test_a_guess_that_is_checked_again_is_not_failed_by_a_siblings_later_change(lab):
    """The local change, the guess and the sibling's change go into three batches. The last must not overtake the second check."""
    office = lab.client("office", "600ms", settings=["clock_keeps_running = false"])
    office.run(": >old")
    job = office.start(python(f"""import os, time
os.listdir("."), os.stat("old"), os.path.exists("theirs"), print("ready"), input()
if not os.fork(): time.sleep(0.4), open("theirs", "w").close(), os._exit(0)
os.stat("old"), open("{lab.scratch}/mine", "w").close(), time.sleep(0.2)
os.path.exists("theirs"), os.wait()"""), stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    job.tell()
    assert job.finish().stats["processes_rolled_back"] == 0, job.stats


@pytest.mark.parametrize("flags, line, warns", [("fpu hypervisor lahf_lm", "", True), ("fpu hypervisor", "clock_keeps_running = true", False),
                                                ("fpu lahf_lm", "", False), ("fpu", "clock_keeps_running = false", True)])
def test_the_doctor_says_when_no_leases_are_taken(lab, flags, line, warns):
    if local("unshare -rm true", status=None).process.returncode != 0 or Path("/sys/hypervisor/type").exists():
        pytest.skip("this machine cannot be shown as another")
    config, processors = configure(lab.client("client"), line), lab.scratch / "cpuinfo"
    processors.write_text(f"flags\t\t: {flags}\n")
    report = local(f"unshare -rm sh -c 'mount --bind {processors} /proc/cpuinfo && {BIN}/ahead doctor --config {config}'", status=None).output
    assert "credentials" in report and bool(re.search("warning +leases.*\n.*clock_keeps_running = true", report)) == warns, report
