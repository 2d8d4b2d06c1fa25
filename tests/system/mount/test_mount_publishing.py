"""A program on the mount writes a new version, and gives it its name before it closes it."""
import resource
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.rigs.callers import ends, python
from harness.rigs.syncfs import client_on, on_either_kernel

NEW = 'os.open("new", os.O_WRONLY | os.O_CREAT)'
WAYS = {"rename": (NEW, 'os.rename("new", "out/netlist")'),
        "exchange": (NEW, 'open("out/netlist", "w").close(); assert ctypes.CDLL(None).renameat2(-100, b"out/netlist", -100, b"new", 2) == 0'),
        "link": ('os.open(".", os.O_WRONLY | os.O_TMPFILE)', 'os.link(f"/proc/self/fd/{file}", "out/netlist", src_dir_fd=0)'),
        "folder": ('os.mkdir("new") or os.open("new/netlist", os.O_WRONLY | os.O_CREAT)', 'os.rename("new", "out")')}


@pytest.mark.parametrize("way", WAYS)
def test_a_colleague_who_finds_the_name_finds_the_bytes_though_the_writers_daemon_is_killed(lab, way):
    office, centre = lab.client("office", rtt="60ms", mbit=20), lab.client("centre")
    centre.plain("mkdir out")
    opening, naming = WAYS[way]
    publisher = office.start_plain(python(lab, f"""
        file = {opening}
        for _ in range(4): os.write(file, os.urandom(1_000_000))
        {naming}
        print(); input()"""), stdin=subprocess.PIPE)
    publisher.read_line()
    office.link("--cut"), office.daemon("kill")
    assert len((centre.mount / "out/netlist").read_bytes()) == 4_000_000


@pytest.mark.lab(leases=False)  # as in any folder that a colleague keeps changing
@pytest.mark.parametrize("call", ["link", "rename"])
def test_a_file_that_has_been_replaced_twice_can_be_given_the_same_name_in_another_folder(lab, call):
    """The kernel knows the first version, the daemon the second, and the servers the third."""
    office, centre = lab.client("office", rtt="200ms"), lab.client("centre")
    centre.plain("mkdir inbox done")
    mover = office.start_plain(python(lab, f"""
        while not input():
            os.stat("inbox/report"), os.path.exists("done/report"), print(), input()
            os.{call}("inbox/report", "done/report")
            os.unlink("done/report"), print()"""), stdin=subprocess.PIPE)

    def replace():
        (centre.mount / "inbox/new").write_text("text")
        (centre.mount / "inbox/new").rename(centre.mount / "inbox/report")

    for _ in range(3):
        replace()
        mover.tell(), mover.read_line()
        replace()
        office.run("cat inbox/report")
        replace()
        if call == "rename":
            (centre.mount / "done/report").write_text("an older one")
        mover.tell()
        assert mover.read_line() == "\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_folder_is_renamed_while_a_write_to_a_group_that_is_down_is_unsaved(lab):
    lab.volume("create", "tools", group=2)
    client = lab.client("office")
    client.plain("mkdir a; echo text >tools/log")
    neighbour = client.start_plain(python(lab, """
        file = os.open("tools/log", os.O_WRONLY); print(); input()
        os.write(file, b"x"); print(); input()"""), stdin=subprocess.PIPE)
    neighbour.read_line()
    lab.server(2, "pause")
    try:
        neighbour.tell(), neighbour.read_line()
        client.plain("mv a b", timeout=30)
    finally:
        lab.server(2, "resume")


def test_a_file_whose_writes_were_lost_earlier_replaces_nothing_but_others_may_move_it(lab):
    office, centre = lab.client("office", settings=['patience = "2s"']), lab.client("centre")
    centre.plain("echo old >netlist")
    publisher = office.start_plain(python(lab, """
        file = os.open("new", os.O_WRONLY | os.O_CREAT); os.write(file, b"ne"); os.fsync(file); print(); input()
        os.write(file, b"w"); print(); input()
        try: os.rename("new", "netlist"); print("renamed")
        except OSError as error: print(error.strerror)
        input()"""), stdin=subprocess.PIPE)
    publisher.read_line()
    office.link("--cut")
    publisher.tell(), publisher.read_line()
    eventually(lambda: "were not saved" in lab.logs()["office"])
    office.link("--heal")
    eventually(lambda: office.plain("mkdir -p back", status=None).status == 0)
    publisher.tell()
    assert publisher.read_line() == "Input/output error\n"
    assert (centre.mount / "netlist").read_text() == "old\n"
    eventually(lambda: office.plain("mv new rotated", status=None).status == 0)


NAMINGS = {"rename": ("out/new", 'os.rename("out/new", "out/netlist")'),
           "root": ("new", 'os.rename("new", "out/netlist")'),
           "exchange": ("new", 'open("out/netlist", "w").close(); assert ctypes.CDLL(None).renameat2(-100, b"out/netlist", -100, b"new", 2) == 0'),
           "link": ("new", 'os.link("new", "out/netlist")'),
           "folder": ("next/netlist", 'os.rename("next", "out")')}


@pytest.mark.parametrize("way", NAMINGS)
@pytest.mark.parametrize("how, size", [("start_plain", 4096), ("start", 40 << 20)])  # too large for a job to lease
def test_whoever_finds_the_new_name_finds_the_stores(lab, how, size, way):
    office, centre = lab.client("office", rtt="20ms"), lab.client("centre")
    office.plain("mkdir out next")
    path, naming = NAMINGS[way]
    (lab.scratch / "tool.py").write_text(f"""import ctypes, mmap, os
file = os.open("{path}", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, {size})
pages = mmap.mmap(file, 0)
pages[:3] = b"new"
{naming}
print(flush=True), input()""")
    getattr(office, how)(f"{PYTHON} {lab.scratch}/tool.py", stdin=subprocess.PIPE).read_line()
    assert centre.plain("head -c 3 out/netlist").output == "new"


MAPPER = """
        file = os.open("new", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, 8 << 20)
        pages = mmap.mmap(file, 0)
        pages[:] = b"x" * len(pages)
        """


@on_either_kernel
@pytest.mark.parametrize("call", ['os.rename("new", "netlist")', 'os.link("new", "netlist")',
                                  'os.utime(file, (5, 5)), pages.flush(); assert os.fstat(file).st_mtime == 5; os.link("new", "netlist")',
                                  'mmap.mmap(file, 0), os.rename("new", "netlist")'], ids=["rename", "link", "time", "mapped again"])
def test_many_stores_are_saved_together_before_a_name_is_given(lab, old_kernel, call):
    """A round trip for each page would outlast the lab."""
    office, centre = client_on(lab, "office", old_kernel, rtt="200ms"), lab.client("centre")
    office.start_plain(python(lab, f"{MAPPER}{call}; print(); input()"), stdin=subprocess.PIPE).read_line()
    office.daemon("kill")
    assert (centre.mount / "netlist").read_bytes().count(b"x") == 8 << 20


@on_either_kernel
def test_a_mapper_that_is_killed_in_its_rename_in_an_outage_renames_nothing(lab, old_kernel):
    office = client_on(lab, "office", old_kernel, rtt="20ms")
    mapper = office.start_plain(python(lab, f'{MAPPER}print(); input(); os.rename("new", "netlist")'), stdin=subprocess.PIPE)
    mapper.read_line(), office.link("--cut"), mapper.tell()
    eventually(lambda: "no answer" in lab.logs()["office"])
    mapper.process.kill()
    has_ended = ends(mapper, 30)
    office.link("--heal")
    assert has_ended
    assert office.plain("sync new; ls").output == "new\n"


def test_a_mount_can_be_unmounted_once_its_mapped_files_are_closed(lab):
    office = lab.client("office")
    office.plain(python(lab, f'{MAPPER}os.rename("new", "netlist")'))
    eventually(lambda: subprocess.run(["fusermount3", "-u", office.mount]).returncode == 0)


@pytest.mark.parametrize("renamer", ["the mapper", "another"])
@pytest.mark.parametrize("others_are_written", [True, False])
def test_no_rename_overtakes_the_stores_when_the_daemon_is_out_of_descriptors(lab, renamer, others_are_written):
    office, centre = lab.client("office"), lab.client("centre")
    resource.prlimit(office.pid, resource.RLIMIT_NOFILE, (100, 100))
    mapper = office.start_plain(python(lab, f"""
        files = [os.open(str(name), os.O_RDWR | os.O_CREAT) for name in range(110)]
        for file in files if {others_are_written} else files[-1:]: os.write(file, b".")
        pages = mmap.mmap(files[-1], 0); pages[0] = ord("A")
        if "{renamer}" == "the mapper": ctypes.CDLL(None).rename(b"109", b"out")
        print(); input()"""), stdin=subprocess.PIPE)
    assert mapper.read_line()
    if renamer == "another":
        office.plain("mv 109 out", status=None)
    assert centre.plain("cat out").output == "A"
