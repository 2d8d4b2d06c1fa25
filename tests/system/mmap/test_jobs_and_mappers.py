"""A job uses a file that a program on its machine's mount has mapped, or maps meanwhile."""
import subprocess

import pytest
from harness import eventually
from harness.lab import KERNEL
from harness.rigs.callers import python
from harness.rigs.syncfs import client_on, on_either_kernel

MAP = 'file = os.open("table", os.O_RDWR); pages = mmap.mmap(file, 0)'


def start_mapper(lab, office):
    program = python(lab, f'{MAP}; pages[0] = ord("A"); print(); input(); pages[1] = ord("B")')
    mapper = office.start_plain(program, stdin=subprocess.PIPE)
    mapper.read_line()
    return mapper


@pytest.mark.parametrize("look", ["os.pread(file, 2, 0)", "mmap.mmap(file, 0, mmap.MAP_PRIVATE)[:2]", "mmap.mmap(file, 0)[:2]",
                                  "mmap.mmap(file, 0, prot=mmap.PROT_READ)[:2]"], ids=["read", "private", "shared", "read-only"])
def test_a_job_that_has_read_a_file_sees_the_stores_of_a_later_mapper(lab, look):
    office = lab.client("office", "10ms")
    office.plain("printf ...... >table")
    job = office.start(python(lab, f"""
        file = os.open("table", os.O_RDWR)
        os.pread(file, 2, 0), print(), input()
        print({look}.decode())"""), stdin=subprocess.PIPE)
    job.read_line(), start_mapper(lab, office), job.tell()
    assert job.finish().output == "A.\n"


@pytest.mark.parametrize("change, expected", [("printf XX >table", "XB"), ("truncate -s 3 table", "AB."),
                                              ("printf X >>table", "AB....X"), ("fallocate -p -o 2 -l 2 table", "AB\0\0..")],
                         ids=["rewrite", "truncate", "append", "punch"])
def test_a_mappers_stores_do_not_undo_a_jobs_change(lab, change, expected):
    office = lab.client("office", "10ms")
    office.plain("printf ...... >table")
    mapper = start_mapper(lab, office)
    office.run(change)
    mapper.tell(), mapper.finish()
    assert lab.client("centre").plain("cat table").output == expected


@on_either_kernel
@pytest.mark.parametrize("size, flags", [(0, ()), (600 << 20, ("--max-undo", "64MiB"))], ids=["small", "too large to fork"])
def test_no_write_of_a_busy_job_is_undone_by_mappers_that_come_and_go(lab, old_kernel, size, flags):
    """The job writes each byte once, and always has some unsaved when a mapper reads its page."""
    office = client_on(lab, "office", old_kernel, rtt="20ms")
    office.plain("truncate -s 4096 table")
    mapper = office.start_plain(python(lab, f"""
        while not os.path.exists("done"):
            {MAP}
            pages[4095] = 1; time.sleep(0.05); pages[4095] = 2
            pages.close(), os.close(file), time.sleep(0.1)"""))
    office.run(python(lab, f"""
        ballast, file = b"x" * {size}, os.open("table", os.O_RDWR)
        for slot in range(600): os.pwrite(file, b"w", slot), time.sleep(0.003)
        open("done", "w")"""), *flags)
    mapper.finish()
    assert (lab.client("centre").mount / "table").read_bytes()[:600].count(b"w") == 600


@pytest.mark.parametrize("is_cut", [False, True], ids=["steady", "parts expire"])
def test_a_long_write_of_a_job_is_whole_though_its_file_is_mapped_in_the_middle(lab, is_cut):
    office, centre = lab.client("office", "20ms", mbit=200), lab.client("centre")
    office.plain("truncate -s 30000001 table")
    job = office.start(python(lab, 'print(os.write(os.open("table", os.O_WRONLY), bytes(range(1, 251)) * 120_000))'))
    eventually(lambda: centre.plain("head -c 1 table").output == "\1")
    mapper = office.start_plain(python(lab, f"{MAP}; print(); input(); pages[-1] = 1"), stdin=subprocess.PIPE)
    mapper.read_line()
    if is_cut:
        office.link("--cut"), mapper.tell()
        eventually(lambda: "no answer" in lab.logs()["office"])
        office.link("--heal")
    else:
        mapper.tell()
    mapper.finish()
    assert job.finish().output == "30000000\n"
    assert (centre.mount / "table").read_bytes() == bytes(range(1, 251)) * 120_000 + b"\1"


@pytest.mark.parametrize("naming", ["mv next/table out", "ln next/table out", "mv next/table next/one; mv next/one out",
                                    "mv next folder; ln -s folder/table out"], ids=["rename", "link", "twice", "folder"])
def test_whoever_finds_the_name_that_a_job_gave_finds_an_outsiders_stores(lab, naming):
    office, centre = lab.client("office", "10ms"), lab.client("centre")
    office.plain("printf ...... >table")
    start_mapper(lab, office)
    centre.plain("mkdir next; mv table next")
    office.run(naming)
    assert centre.plain("cat out").output == "A....."


def test_a_job_agrees_with_a_mapper_of_many_files(lab):
    office = lab.client("office")
    mapper = office.start_plain(python(lab, """
        kept = []
        for name in range(300):
            os.write(file := os.open(str(name), os.O_RDWR | os.O_CREAT), b"."), kept.append(mmap.mmap(file, 0)), os.close(file)
            kept[-1][0] = ord("A")
        print(); input()"""), stdin=subprocess.PIPE)
    mapper.read_line()
    assert office.run("cat *").output == "A" * 300


@pytest.mark.skipif(KERNEL < (6, 6), reason="there the daemon cannot tell whether the file's pages are in use")
def test_a_job_runs_ahead_on_a_file_that_is_open_both_ways_and_not_mapped(lab):
    office = lab.client("office", "10ms")
    with open(office.mount / "table", "w+b", 0) as file:
        file.write(b"......"), file.seek(0), file.read()
        job = office.run("printf XX 1<>table; cat table")
    assert job.output == "XX...." and "a mapped file" not in job.stats["waits"]


@on_either_kernel
def test_jobs_and_programs_that_map_write_and_rename_at_once_lose_nothing(lab, old_kernel):
    """Each publishes a file of its own again and again, and counts in its own byte of a common one, by a store or by a write."""
    office, centre = client_on(lab, "office", old_kernel, rtt="4ms"), lab.client("centre")
    office.plain("mkdir a b; truncate -s 65536 table")
    programs = [(office.start_plain if me < 4 else office.start)(python(lab, f"""
        for n in range(1, 31):
            path = ["a", "b", "."][n % 3] + "/new{me}"
            os.ftruncate(own := os.open(path, os.O_RDWR | os.O_CREAT), 40000)
            with mmap.mmap(own, 0) as stores:
                stores[:] = bytes([n]) * 40000
                os.pwrite(own, b"w", 5), os.rename(path, "out{me}")
                assert {me} >= 4 or open("{centre.mount}/out{me}", "rb").read() == stores[:]
            os.close(own)
            if {me} % 2:
                {MAP}; pages[{me}] += 1; pages.close()
            else:
                file = os.open("table", os.O_RDWR); os.pwrite(file, bytes([os.pread(file, 1, {me})[0] + 1]), {me})
            os.close(file)""")) for me in range(8)]
    [program.finish() for program in programs]
    assert (centre.mount / "table").read_bytes()[:8] == bytes([30]) * 8
