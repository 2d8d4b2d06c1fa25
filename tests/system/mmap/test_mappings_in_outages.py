"""A job that has a shared mapping of the share, while its link is cut or its daemon is replaced."""
import itertools
import time

import pytest
from harness import eventually
from harness.rigs.restart import go_on, pausing_python, restart_daemon, start_ready
from harness.rigs.shell import start_shell


@pytest.mark.parametrize("case", ["killed-stop", "killed-kill", "touched-kill", "control"])
def test_a_removal_is_not_saved_before_the_stores_that_copied_its_file(lab, case):
    """P22, P23, P28. While the daemon is away, the job is killed or a colleague touches the copy. In the control it stays."""
    office, centre = lab.client("office"), lab.client("centre")
    event, ending = ("killed", None) if case == "control" else case.split("-")
    for turn in range(5):  # Stores are saved once a second, which may come in time.
        centre.plain(f"printf 'only copy' >source{turn}; truncate -s 9 target{turn}")
        job = start_ready(office, pausing_python(lab, f"""pages = mmap.mmap(os.open("target{turn}", os.O_RDWR), 0)
pages[:] = open("source{turn}", "rb").read()
os.unlink("source{turn}"), pause(), pages.close()"""))
        if ending:
            office.daemon(ending)
        job.kill() if event == "killed" else centre.plain(f"touch target{turn}")
        if ending:
            office.daemon("start")
        job.finish(None) if event == "killed" else go_on(job)
        eventually(lambda: "only copy" in centre.plain(f"cat source{turn} target{turn}", status=None).output, 15)


USES = {"load": "pages[-1]", "pread": "os.pread(file, 1, 19 << 20)", "pwrite": 'os.pwrite(file, b"x", 0), os.fsync(file)'}


@pytest.mark.parametrize("use, outage", [("load", "cut"), *itertools.product(["pread", "pwrite", "control"], ["cut", "restart"])])
def test_a_job_that_has_a_file_mapped_waits_out_an_outage(lab, use, outage):
    """P186, P187. The control does all three with a private mapping."""
    office, centre = lab.client("office", settings=["patience = '3s'"] * (outage == "cut")), lab.client("centre")
    centre.plain("head -c 20M /dev/urandom >file")
    job = start_ready(office, pausing_python(lab, f"""file = os.open("file", os.O_RDWR)
pages = mmap.mmap(file, {"4096, mmap.MAP_PRIVATE" if use == "control" else "0, mmap.MAP_SHARED"}, mmap.PROT_READ)
pause(), {USES.get(use) or ", ".join(USES.values())}"""))
    office.link("--cut"), job.tell(), time.sleep(12 if outage == "cut" else 4)
    if outage == "restart":
        office.daemon("kill"), office.link("--heal"), office.daemon("start")
    else:
        office.link("--heal")
    job.finish(timeout=60)


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_stopped_mapper_does_not_hold_up_its_job_after_a_restart(lab, ending):
    """P15, P186: the script that would continue it has no mapping."""
    office = lab.client("office")
    office.plain("echo data >file")
    mapper = pausing_python(lab, """pages = mmap.mmap(os.open("file", os.O_RDWR), 0, prot=mmap.PROT_READ)
os.kill(os.getpid(), 19)""")
    job = start_ready(office, f"""({mapper}) &
        until grep -q '^State:.T' /proc/$!/status; do sleep 0.1; done
        echo ready; read; echo done >flag; sync flag; kill -CONT $!; wait""")
    restart_daemon(office, ending)
    assert go_on(job, timeout=30).status == 0, job.errors


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("kind", ["MAP_SHARED", "MAP_PRIVATE"], ids=["shared", "control"])
def test_a_shell_with_a_read_only_mapping_outlasts_a_lost_lock(lab, kind):
    """P186, P189: only a mapping for writing is a reason to end the shell."""
    office = lab.client("office")
    office.plain("echo data >table")
    reader = pausing_python(lab, f"""pages = mmap.mmap(os.open("table", os.O_RDONLY), 0, mmap.{kind}, mmap.PROT_READ)
print("mapped", flush=True), time.sleep(600)""")
    terminal = start_shell(office)
    terminal.type(f"({reader}) &\n", "mapped")
    terminal.type("flock file sh -c 'echo has $((6 * 7)); sleep 600' &\n", "has 42")
    restart_daemon(office, "kill")
    terminal.type("wait $!; echo status $?\n", "status 137")


@pytest.mark.parametrize("source", ["share", "local disk"])
def test_nor_is_a_removal_saved_before_a_siblings_stores(lab, source):
    office, centre = lab.client("office"), lab.client("centre")
    path = "source" if source == "share" else f"{lab.scratch}/source"
    centre.plain(f"printf 'only copy' >{path}; truncate -s 40M target")
    job = start_ready(office, pausing_python(lab, f"""done = mmap.mmap(-1, 1)
if os.fork() == 0:
    pages = mmap.mmap(os.open("target", os.O_RDWR), 0)
    pages[:9], done[0] = open("{path}", "rb").read(), 1
    time.sleep(600)
while not done[0]: time.sleep(0.01)
os.unlink("{path}"), pause()"""))
    office.daemon("kill"), job.kill(), job.finish(None), office.daemon("start")
    assert centre.plain("head -c 9 target").output == "only copy"


@pytest.mark.parametrize("patience", ["3s", "300s"], ids=["beyond patience", "control"])
def test_a_jobs_msync_waits_out_an_outage(lab, patience):
    """P187."""
    office, centre = lab.client("office", settings=[f"patience = '{patience}'"]), lab.client("centre")
    centre.plain("printf old >file")
    job = start_ready(office, pausing_python(lab, """pages = mmap.mmap(os.open("file", os.O_RDWR), 0)
pages[0], pause(), pages.write(b"new"), pages.flush()"""))
    office.link("--cut"), job.tell(), time.sleep(12), office.link("--heal"), job.finish(timeout=60)
    assert centre.plain("cat file").output == "new"
