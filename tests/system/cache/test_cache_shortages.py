"""The client's cache when it is too small, or its disk is full or forbids programs."""
import contextlib
import subprocess
import textwrap
import time
from pathlib import Path

import pytest
from harness import BIN, PROGRAMS, PYTHON, Job, eventually, local

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import mmap, os, signal, sys, time\n" + textwrap.dedent(source))
    return f"{PYTHON} -u {path}"


@pytest.mark.parametrize("way, cache, readers, mebibytes", [("job", 64, 12, 20), ("job maps", 64, 12, 20), ("mount", 4, 12, 4), ("job", 4, 40, 3)])
def test_readers_that_together_want_more_than_the_cache_holds_make_progress(lab, way, cache, readers, mebibytes):
    """Many processes each read, or map, a file of their own in one call, and must not evict each other's blocks before they are
    taken. The control is the same readers one after another."""
    lab.client("near").plain(f"for i in $(seq {readers}); do mkdir $i; head -c {mebibytes}M /dev/urandom >$i/file; done")
    read = python(lab, f"""
        file = os.open(sys.argv[1], os.O_RDONLY)
        whole = mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:] if {way == "job maps"} else os.read(file, {mebibytes} << 20)
        os.write(1, b"%d\\n" % (len(whole) >> 20))""")
    for name, separator in ("control", ";"), ("together", "&"):
        far = lab.client(name, "10ms", mbit=400, settings=[f'cache_size = "{cache}MiB"'])
        script = f"for i in $(seq {readers}); do {read} $i/file {separator} done; wait"
        job = far.start_plain(script) if way == "mount" else far.start(script)
        most = max(6 * readers * mebibytes, 600) << 20
        eventually(lambda: job.process.poll() is not None or far.wire_bytes()[1] > most or time.sleep(0.3), 100)
        assert job.process.poll() is not None, f"{name}: {most >> 20} MiB have come for {readers * mebibytes} MiB of files"
        assert job.finish().output == f"{mebibytes}\n" * readers


@contextlib.contextmanager
def cache_on_tmpfs(lab, client, options, then=":"):
    """Restarts the client in a mount namespace of its own. Gives a function that runs a script there, on its mount."""
    client.daemon("stop")
    keeper = lab.adopt(Job(f"mount -t tmpfs -o mode=700,{options} cache cache; {then}; echo; read", client.folder / "state",
                           ["unshare", "-m", "--propagation", "slave"], stdin=subprocess.PIPE))
    keeper.read_line()
    lab.launcher = enter = ["nsenter", "-t", str(keeper.process.pid), "-m"]
    client.daemon("start")
    try:
        yield lambda script, *launcher: Job(script, "/", [*enter, "env", "-C", client.mount, *launcher]).finish(None)
    finally:
        client.daemon("stop")
        lab.launcher = []


AHEAD_RUN = BIN / "ahead", "run", "--"


@pytest.mark.parametrize("launcher, script, output", [((), "ls many | wc -l", "20001\n"), (AHEAD_RUN, "echo more >>many/7; echo done", "done\n")],
                         ids=["listing", "append"])
def test_names_and_writes_go_on_while_the_caches_disk_is_full(lab, launcher, script, output):
    """A look-up brings the file's small content unasked, and a listing its links' targets. Neither fails for want of room for those."""
    near = lab.client("near")
    with cache_on_tmpfs(lab, lab.client("far"), "size=4k", "head -c 4096 /dev/zero >cache/other") as run:
        near.run("mkdir many; ln -s 1 many/link; for i in $(seq 20000); do echo $i >many/$i; done")
        done = run(script, *launcher)
    assert done.output == output, done.errors


def test_a_job_runs_the_shares_programs_though_its_cache_is_on_a_noexec_disk(lab):
    """The client's folder is on a file system that is mounted noexec, as hardened machines have /var or /home. The control is the
    plain mount."""
    lab.client("near").plain("cp /bin/ls .")
    with cache_on_tmpfs(lab, lab.client("far"), "noexec") as run:
        control, job = run("./ls"), run("./ls", *AHEAD_RUN)
    assert control.output == "ls\n"
    assert job.output == "ls\n", job.errors


def test_a_job_runs_large_programs_and_makes_mappings_executable_with_a_noexec_cache(lab):
    lab.client("near").plain(f"cp {PYTHON.split()[0]} python; head -c 9M /dev/urandom >large; head -c 90K large >small")
    program = python(lab, """
        import ctypes, zlib
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        for name in "small", "large":
            for flags in mmap.MAP_PRIVATE, mmap.MAP_SHARED:
                size = os.stat(name).st_size
                at = ctypes.c_void_p(libc.mmap(None, size, mmap.PROT_READ, flags, os.open(name, os.O_RDONLY), 0))
                print(libc.mprotect(at, size, mmap.PROT_READ | mmap.PROT_EXEC), zlib.crc32(ctypes.string_at(at, size)))""")
    script = program.replace(PYTHON.split()[0], "PYTHONHOME=/usr ./python")
    with cache_on_tmpfs(lab, lab.client("far"), "noexec") as run:
        job, control = run(script, *AHEAD_RUN), run(script)
    assert control.output.startswith("0 ")
    assert job.output == control.output, job.errors


def test_a_job_maps_five_gibibytes_of_files_whose_blocks_lie_apart(lab):
    """Blocks that repeat, or are short, or came out of order, must not each take one of the process's 65,530 mappings. The control,
    the plain mount, takes one for each file."""
    if int(Path("/proc/sys/vm/max_map_count").read_text()) > 65530:
        pytest.skip("this machine allows more mappings than the kernel's default")
    client = lab.client("far")
    client.run(python(lab, """open("image", "wb").write(b"\\xff" * (256 << 20))"""))
    program = python(lab, """
        file = os.open("image", os.O_RDONLY)
        print(sum(view[-1] for view in [mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) for _ in range(20)]))""")
    assert client.plain(program).output == client.run(program).output == "5100\n"


@pytest.mark.parametrize("flags", ["MAP_PRIVATE", "MAP_SHARED"])
def test_a_job_maps_many_small_files_whose_blocks_lie_apart(lab, flags):
    """The mappings have 81,920 blocks together, most of which are short."""
    client = lab.client("far")
    client.run(python(lab, """open("image", "wb").write((b"\\xff" * 20000).ljust(65536, b"\\0") * 127 + b"\\x01" * 65536)"""))
    program = python(lab, f"""
        file = os.open("image", os.O_RDONLY)
        views = [mmap.mmap(file, 0, mmap.{flags}, mmap.PROT_READ) for _ in range(640)]
        print(sum(view[65536] + view[-1] for view in views), len(open("/proc/self/maps").readlines()) < 40000)""")
    assert client.run(program).output == f"{640 * 256} True\n"


def test_a_jobs_read_outlasts_somebody_who_keeps_deleting_the_cache(lab):
    lab.client("centre").plain("head -c 100K /dev/urandom >file; cksum <file >sum")
    local(f"""cc -shared -fPIC '-DLOSE_IF="{lab.scratch}/lose"' -o lose.so {PROGRAMS}/lose_segments.c""", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/lose.so"]
    office = lab.client("office")
    (lab.scratch / "lose").touch()
    for segment in (office.folder / "state/cache").glob("[0-9]*"):
        segment.unlink()
    assert office.run("set -o pipefail; cat file | cksum").output == office.plain("cat sum").output
