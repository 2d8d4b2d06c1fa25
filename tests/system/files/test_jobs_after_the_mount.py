"""A job comes after the writes that have returned on its client's mount, though the file is still open."""
import os
import subprocess

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.callers import python
from harness.rigs.file import script_file
from harness.rigs.syncfs import needs_sync_barriers

pytestmark = pytest.mark.lab(leases=True)  # as by default


@pytest.fixture
def office(lab):
    return lab.client("office", rtt="60ms", mbit=100)


@pytest.fixture
def data(office):
    """This process writes to it. Nothing closes it meanwhile, except children that have written nothing."""
    with open(office.mount / "data", "wb", 0) as file:
        yield file


@pytest.mark.parametrize("begins", ["before", "afterwards"])
@pytest.mark.parametrize("command, size", [("wc -c <data >result", "4000000"), ("echo new >data; wc -c <data >result", "4")], ids=["reads", "overwrites"])
def test_a_job_uses_a_file_that_a_program_on_the_mount_has_just_written(lab, office, data, begins, command, size):
    script = f"echo; read; {command}"
    if begins == "before":
        job = office.start(script, stdin=subprocess.PIPE)
        job.read_line()
    for _ in range(4):
        data.write(os.urandom(1_000_000))
    if begins == "afterwards":
        job = office.start(script, stdin=subprocess.PIPE)
    job.tell(), job.finish(), data.close()
    assert lab.client("centre").plain("cat result; wc -c <data").output.split() == [size, size]


@pytest.mark.parametrize("look", ["stat -c %s data", "cat data | wc -c"])
def test_a_job_that_keeps_looking_sees_each_write(office, data, look):
    """So often that it reads under a lease, and then that it gives up guessing."""
    job = office.start(f"while read; do {look}; done", stdin=subprocess.PIPE)
    for size in range(0, 30, 3):
        for _ in range(3):
            job.tell()
            assert int(job.read_line()) == size
        for _ in range(3):
            data.write(b".")


def test_a_busy_writer_starves_no_job_that_reads_its_file(office):
    office.start_plain("while sleep 0.005; do echo; done >log")
    eventually((office.mount / "log").exists)
    office.run("cat log >copy; echo last >>log", timeout=60)


TOOL = """import os
file = os.open("results", os.O_WRONLY | os.O_CREAT)
for _ in range(4):
    os.write(file, os.urandom(500_000))
print("written", flush=True), input()
"""


def test_a_job_sees_what_its_running_plain_program_has_written(lab):
    (lab.scratch / "tool.py").write_text(TOOL)
    job = lab.client("office", rtt="40ms", mbit=20).run(
        f"coproc setpriv {PYTHON} {lab.scratch}/tool.py; read -u ${{COPROC[0]}}; cp results copy; echo >&${{COPROC[1]}}; wait; wc -c <copy")
    assert job.output == "2000000\n"


@pytest.mark.parametrize("sibling", ["os.stat('log')", "os.write(log, b'o')"], ids=["looks", "appends"])
def test_a_jobs_long_write_stays_whole_while_the_mount_and_a_sibling_use_the_file(lab, sibling):
    """The servers keep the file for the job meanwhile, so the mount's writes wait for its last part."""
    size = 20_000_000
    office = lab.client("office", rtt="40ms", mbit=400)
    office.plain("touch log")
    office.start_plain(python(lab, """
        log = os.open("log", os.O_WRONLY | os.O_APPEND)
        while True: os.write(log, b"m"); time.sleep(0.01)"""))
    job = office.run(python(lab, f"""
        log = os.open("log", os.O_WRONLY | os.O_APPEND)
        if not os.fork():
            for _ in range(30): {sibling}; time.sleep(0.02)
            os._exit(0)
        print(*[os.write(log, bytes([letter]) * {size}) for letter in b"ABC"])
        os.wait()"""), timeout=100)
    assert job.output.split() == [str(size)] * 3
    saved = (lab.client("centre").mount / "log").read_bytes()
    assert all([bytes([letter]) * size in saved for letter in b"ABC"])


def test_a_colleague_who_finds_the_name_that_a_job_gave_a_folder_finds_the_mounts_bytes_there(lab):
    office, centre = lab.client("office", rtt="60ms", mbit=20), lab.client("centre")
    centre.plain("mkdir new")
    job = office.start(python(lab, 'print(); input(); os.rename("new", "out"); print(); input()'), stdin=subprocess.PIPE)
    job.read_line()
    with open(office.mount / "new/netlist", "wb", 0) as file:
        file.write(os.urandom(4_000_000))
        job.tell(), job.read_line()
        assert len((centre.mount / "out/netlist").read_bytes()) == 4_000_000


@pytest.mark.parametrize("when", ["earlier", "meanwhile"])
def test_a_job_with_a_long_write_elsewhere_reads_what_the_mount_has_written(lab, when):
    office = lab.client("office", rtt="60ms", mbit=40)
    job = office.start(python(lab, f"""
        other, filler = os.open("other", os.O_WRONLY | os.O_CREAT), b"x" * 100_000_000
        if "{when}" == "earlier": os.write(other, os.urandom(3_000_000)), os.fsync(other)
        print(); input()
        if "{when}" == "meanwhile" and not os.fork(): os.write(other, filler), os._exit(0)
        time.sleep(0.02)
        print(len(open("data", "rb").read()))"""), stdin=subprocess.PIPE)
    job.read_line()
    with open(office.mount / "data", "wb", 0) as data:
        for _ in range(40):
            data.write(os.urandom(1_000_000))
        job.tell()
        assert int(job.read_line()) == 40_000_000


WRITERS = {"process": "os.fork() or (write(), os._exit(0))", "thread": "threading.Thread(target=write).start()"}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("look", ['os.pread(data, 3, 50_000_000) == b"new"', "os.fstat(data).st_size == 50_000_003",
                                  "not os.utime(data, (5, 5))"], ids=["read", "stat", "time"])
def test_a_job_in_a_long_write_comes_after_a_write_that_the_mount_cannot_yet_save(lab, writer, look):
    """A colleague's own long write keeps the file, and is cut off until the job's is over."""
    office, centre, near = lab.client("office", "20ms", mbit=100), lab.client("centre", mbit=40), lab.client("near")
    office.plain("touch other data")
    job = office.start(python(lab, f"""
        import threading
        data, other, filler = os.open("data", os.O_RDONLY), os.open("other", os.O_WRONLY), os.urandom(60_000_000)
        def write(): assert os.write(other, filler) == len(filler)
        print(); input()
        {WRITERS[writer]}
        input()
        print({look})
        if "{writer}" == "process": os.wait()"""), "--max-undo", "16MiB", stdin=subprocess.PIPE)  # so that the write is not all recorded at once
    job.read_line()
    colleague = centre.start_plain(python(lab, 'os.write(os.open("data", os.O_WRONLY), os.urandom(10_000_000))'))
    eventually(lambda: (near.mount / "data").stat().st_size > 0), centre.link("--cut")
    with open(office.mount / "data", "wb", 0, opener=lambda path, _: os.open(path, os.O_WRONLY)) as data:
        os.pwrite(data.fileno(), b"new", 50_000_000)
        job.tell(), eventually(lambda: (near.mount / "other").stat().st_size > 0), job.tell()
        eventually(lambda: (near.mount / "other").stat().st_size == 60_000_000)
        centre.link("--heal", "--mbit", "1000")
        assert job.finish().output == "True\n"
    colleague.finish(None)
    assert "utime" not in look or (near.mount / "data").stat().st_mtime == 5


@pytest.mark.parametrize("command", ["export run {copy}", "clone run clone && cp -r clone {copy}"], ids=["export", "clone"])
def test_a_copy_of_a_tree_has_what_was_written_on_its_own_mount(lab, command):
    office, copy, content = lab.client("office", rtt="60ms", mbit=2), lab.scratch / "copy", os.urandom(900_000)
    office.plain("mkdir run")
    with open(office.mount / "run/waves", "wb", 0) as file:
        file.write(content)
        office.plain(f"{BIN}/ahead {command.format(copy=copy)}")
    assert (copy / "waves").read_bytes() == content


@pytest.mark.parametrize("offset, expected", [(3, "oldnew"), (0, "new")], ids=["append", "overwrite"])
def test_a_job_comes_after_writes_to_a_file_that_it_has_read_before(lab, offset, expected):
    office = lab.client("office", "200ms")
    reader = script_file(lab, """import os
file = os.open("results", os.O_RDONLY)
print(os.pread(file, 9, 0), flush=True), input(), print(os.pread(file, 9, 0).decode())""")
    with open(office.mount / "results", "wb", 0) as file:
        file.write(b"old"), os.fsync(file.fileno())
        job = office.start(f"{PYTHON} {reader}", stdin=subprocess.PIPE)
        job.read_line(), os.pwrite(file.fileno(), b"new", offset), job.tell()
        assert job.read_line() == expected + "\n"


@needs_sync_barriers
@pytest.mark.lab(servers=2, groups=2)
def test_a_copy_of_a_tree_waits_for_no_write_to_a_volume_that_is_down(lab):
    lab.volume("create", "chip", group=2)
    office = lab.client("office")
    office.plain("mkdir other; echo text >other/file")
    writer = office.start_plain(python(lab, """
        file = os.open("chip/file", os.O_WRONLY | os.O_CREAT); print(); input()
        os.write(file, b"x"); print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line()
    lab.server(2, "pause")
    try:
        writer.tell(), writer.read_line()
        office.plain(f"{BIN}/ahead export other {lab.scratch}/copy && {BIN}/ahead clone other clone", timeout=30)
    finally:
        lab.server(2, "resume")


@needs_sync_barriers
def test_sync_reports_a_lost_write_though_a_tree_was_copied_meanwhile(lab):
    office = lab.client("office", settings=['patience = "2s"'])
    office.plain("mkdir other; echo text >other/file")
    writer = office.start_plain(python(lab, """
        file = os.open("file", os.O_WRONLY | os.O_CREAT); print(); input()
        os.write(file, b"x"); print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line(), office.link("--cut")
    writer.tell(), writer.read_line()
    eventually(lambda: "were not saved" in lab.logs()["office"])
    office.link("--heal")
    eventually(lambda: office.plain("mkdir -p back", status=None).status == 0)
    office.plain(f"{BIN}/ahead clone other clone")
    office.plain("sync -f .", status=1)


def test_an_export_comes_after_a_large_write(lab):
    office, content = lab.client("office", rtt="60ms", mbit=40), os.urandom(20_000_000)
    office.plain("mkdir run")
    with open(office.mount / "run/waves", "wb", 0) as file:
        file.write(content)
        office.plain(f"{BIN}/ahead export run {lab.scratch}/copy")
    assert (lab.scratch / "copy/waves").read_bytes() == content
