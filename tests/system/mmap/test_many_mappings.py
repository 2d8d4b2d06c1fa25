"""Jobs with many or large mapped files."""
import re
import subprocess
import time

import pytest
from harness.rigs.program import program
from harness.rigs.restart import pausing_python, start_ready
from harness.stale import await_rest, proc_file, processes

MAPPER = """
    import mmap, os, resource, time
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    def map_files(count, size, access=mmap.ACCESS_WRITE):
        for i in range(count):
            with open(f"file{i}", "wb") as file:
                file.write(b"x")
                file.truncate(size)
        for i in range(count):
            with open(f"file{i}", "rb" if access == mmap.ACCESS_READ else "r+b") as file:
                yield mmap.mmap(file.fileno(), size, access=access)
    """


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize(
    "count, size, grows",
    [
        pytest.param(300, 4096, True, id="grown"),
        pytest.param(300, 40_000_000, False, id="large"),
        pytest.param(250, 4096, True, id="control"),
    ],
)
def test_a_job_can_have_three_hundred_files_mapped(lab, count, size, grows):
    """P16, P53."""
    job = lab.client("me").run(program(lab, MAPPER + f"""
    mappings = list(map_files({count}, {size}))
    for mapping in mappings:
        mapping[0:1] = b"y"
    for mapping in mappings if {grows} else ():
        mapping.resize(2 * {size})
    print("done")
    """))
    assert job.output == "done\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("count", [pytest.param(400, id="many"), pytest.param(200, id="control")])
def test_a_colleagues_update_does_not_end_a_job_that_has_many_files_mapped_for_reading(lab, count):
    """P16, P53."""
    colleague = lab.client("colleague")
    colleague.run(f"for i in $(seq {count}); do printf old >file$i; truncate -s 1M file$i; done")
    job = lab.client("me").start(program(lab, f"""
        import mmap, os, sys
        names = [f"file{{i + 1}}" for i in range({count})]
        mappings = []
        for name in names:
            with open(name) as file:
                mappings.append(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        print("ready"), sys.stdin.readline()
        open("note", "w").close()
        for name in names:
            open(name).close()
        print(sum(mapping[:3] == b"new" for mapping in mappings))
        """), stdin=subprocess.PIPE)
    job.read_line()
    colleague.run(f"for i in $(seq {count}); do printf new 1<>file$i; done")
    time.sleep(2), job.tell()
    assert job.finish(timeout=100).output == f"{count}\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("count", [pytest.param(300, id="many"), pytest.param(250, id="control")])
def test_three_hundred_processes_of_a_job_can_map_one_file(lab, count):
    """P16, P53."""
    job = lab.client("me").run("truncate -s 40M table; " + program(lab, f"""
        import mmap, os
        (stay, go), (results, result) = os.pipe(), os.pipe()
        for _ in range({count}):
            if not os.fork():
                os.close(go)
                try:
                    table = mmap.mmap(os.open("table", os.O_RDWR), 0)
                    os.write(result, b"+")
                except OSError:
                    os.write(result, b"-")
                os.read(stay, 1), os._exit(0)
        print(sum(os.read(results, 1) == b"+" for _ in range({count})))
        """))
    assert job.output == f"{count}\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("count, size", [pytest.param(60, 1 << 20, id="small_files"), pytest.param(2, 30 << 20, id="two_files"),
                                         pytest.param(1, 30 << 20, id="control")])
def test_mapped_files_do_not_make_every_call_ten_thousand_times_slower(lab, count, size):
    """P15."""
    job = lab.client("me").run(program(lab, MAPPER + f"""
    mappings = list(map_files({count}, {size}))
    for mapping in mappings:
        mapping[0:1] = b"y"
    for seconds in 20, 2:
        end, calls = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            os.stat("/")
            calls += 1
    print(calls // 2)
    """))
    assert int(job.output) > 2000, "calls a second"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("flags", [pytest.param((), id="ahead"), pytest.param(("--wait",), id="control")])
def test_thousands_of_shared_mappings_can_be_unmapped(lab, flags):
    """P15."""
    job = lab.client("me").run(program(lab, """
        import mmap
        mappings = [mmap.mmap(-1, 4096) for _ in range(12_000)]
        for mapping in mappings:
            mapping.close()
        print("done")
        """), *flags, timeout=60)
    assert job.output == "done\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("how", ["written", "control"])
def test_checkpoints_keep_to_the_cap_when_they_hold_copies_of_mapped_files(lab, how):
    """P9: each private mapping of a file with unsaved writes is a whole copy, which a checkpoint keeps after `munmap`."""
    cap = 128
    office = lab.client("office")
    office.plain("echo a >header; head -c 100M /dev/urandom >file"), office.run("ls -l; cat header file >/dev/null")
    job = start_ready(
        office,
        pausing_python(
            lab,
            f"""file = os.open("file", os.O_RDWR)
pause()
for n in range(30):
    {how == "written"} and os.pwrite(file, b"x", n)
    with mmap.mmap(file, 0, flags=mmap.MAP_PRIVATE):
        os.stat("header"), os.wait() if os.fork() else (os.stat("header"), os._exit(0)), time.sleep(0.03)""",
        ),
        "--max-undo",
        f"{cap}MiB",
    )
    lab.server(1, "pause"), job.tell(), time.sleep(6), await_rest(job)
    copies = {}
    for pid in processes(job):
        for first, end, inode in re.findall(r"(\w+)-(\w+) \S+ \S+ \S+ (\d+) .*ahead-copy", proc_file(pid, "maps")):
            copies[inode] = int(end, 16) - int(first, 16) >> 20
    lab.server(1, "resume"), job.finish()
    assert sum(copies.values()) <= cap + 100, "MiB in copies, of which one is the process's own"
