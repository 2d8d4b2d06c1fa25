"""What programs on one mount see of a log that only grows."""
import os
import subprocess

import pytest
from harness.lab import KERNEL
from harness.rigs.outsider import python
from harness.rigs.syncfs import pretend_old_kernel

needs_direct_mappings = pytest.mark.skipif(KERNEL < (6, 6), reason="the kernel keeps an append at the end that it knows, as for NFS")


def appender(name, mode):
    return python(f"""import fcntl, os, random, time
log, end, n = open("log", "{mode}", 0), time.time() + 8, 0
fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)
while time.time() < end:
    log.write(b"{name} %d %s\\n" % (n := n + 1, b"." * random.choice([5, 50, 5000])))
    if random.random() < 0.3: os.fstat(log.fileno())  # as a logger does that rotates by size
    time.sleep(random.random() / 100)""")


@pytest.mark.parametrize("mode", ["ab", "a+b", pytest.param("r+b", marks=needs_direct_mappings)])
def test_a_follower_reads_what_the_log_holds_while_two_clients_append(lab, mode):
    here, there = lab.client("here", "4ms"), lab.client("there", "2ms")
    here.plain(": >log")
    follow_while_both_append(lab, here, there, mode)


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
@pytest.mark.parametrize("mode", ["ab", pytest.param("a+b", marks=needs_direct_mappings), pytest.param("r+b", marks=needs_direct_mappings)])
def test_a_follower_on_a_shared_host_reads_what_the_log_holds_while_two_clients_append(lab, mode):
    there = lab.client("there", "2ms", user="0:0")
    there.plain(": >log; chmod 777 . log")
    follow_while_both_append(lab, lab.shared_host("here", "4ms"), there, mode)


@pytest.mark.parametrize("kernel", ["old", pytest.param("new", marks=needs_direct_mappings)])
@pytest.mark.parametrize("mode", ["a+b", "wb", "w+b"])
def test_an_append_is_not_shown_in_the_place_of_a_colleagues(lab, kernel, mode):
    """A mapping stands in for a read that is under way. The daemon mends the page within a second, so there are many rounds.

    An old kernel must cache the appends of a file that was opened to be read and written. So one that it has misplaced is refused."""
    there = lab.client("there")
    if kernel == "old":
        pretend_old_kernel(lab)
    assert lab.client("here").plain(python(f"""import errno, fcntl, mmap, os
for name in map(str, range(20)):
    log = open(name, "{mode}", 0)
    fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND), log.write(b"12"), os.fsync(log)
    page = mmap.mmap(os.open(name, os.O_RDONLY), 2, prot=mmap.PROT_READ)
    log.truncate(1), page[0]
    with open("{there.mount}/" + name, "ab") as colleagues: colleagues.write(b"T")
    try: log.write(b"H")
    except OSError as error:
        assert {kernel == "old" and mode == "w+b"} and error.errno == errno.ESTALE
        os.fstat(log.fileno()), log.write(b"H")
    seen = page[1:]
    os.fsync(log)
    assert open(name).read() == "1TH"
    if seen == b"H": print(name)""")).output == ""


@pytest.mark.parametrize("kernel", ["old", pytest.param("new", marks=needs_direct_mappings)])
def test_a_write_only_descriptor_and_a_mapping_see_each_others_bytes(lab, kernel):
    """LMDB writes its first pages so."""
    if kernel == "old":
        pretend_old_kernel(lab)
    here = lab.client("here")
    here.plain("truncate -s 8192 table")
    here.plain(python("""import mmap, os
pages, writer = mmap.mmap(os.open("table", os.O_RDWR), 0), os.open("table", os.O_WRONLY)
for turn in range(1, 20):
    pages[turn] = pages[4096 + turn] = turn
    for at in 100 + turn, 4196 + turn:
        os.pwrite(writer, bytes([turn]), at)
        assert pages[at] == turn
pages.flush()"""))
    saved = (lab.client("there").mount / "table").read_bytes()
    assert saved[:20] == saved[100:120] == saved[4096:4116] == saved[4196:4216] == bytes(range(20))


def follow_while_both_append(lab, here, there, mode):
    writers = [client.start_plain(appender(name, mode)) for client, name in [(here, "one"), (here, "two"), (there, "three")]]
    followed = here.plain(python("""import os, time
log, end = os.open("log", os.O_RDONLY), time.time() + 8
while time.time() < end: os.write(1, os.read(log, 65536)), time.sleep(0.001)""")).output.splitlines()[:-1]
    for program in writers:
        program.finish()
    saved = lab.client("colleague").plain("cat log").output.splitlines()
    assert [(read.replace(".", "")[:40], true.strip(".")) for read, true in zip(followed, saved) if read != true][:2] == []


@pytest.mark.parametrize("writers", ["here", "there", "here there"])
def test_a_mapping_of_a_growing_log_reaches_to_the_size_that_fstat_gave(lab, writers):
    clients = {"here": lab.client("here", "4ms"), "there": lab.client("there", "2ms")}
    clients["here"].plain("echo first >log")
    programs = [clients[name].start_plain(python("""import time
log, end = open("log", "ab", 0), time.time() + 8
while time.time() < end: log.write(b"." * 5009), time.sleep(0.003)""")) for name in writers.split()]
    programs += [clients["here"].start_plain(python("""import mmap, time
end = time.time() + 8
while time.time() < end:
    with open("log") as log, mmap.mmap(log.fileno(), 0, prot=mmap.PROT_READ) as pages: assert pages[-1], "a zero" """)) for _ in range(2)]
    for program in programs:
        program.finish()


def test_a_file_that_is_open_for_appending_can_be_mapped_and_stored_to(lab):
    here, there = lab.client("here"), lab.client("there")
    assert here.plain(python("""import mmap, os
log = open("log", "a+b", 0)
log.write(b"one")
pages = mmap.mmap(log.fileno(), 0)
pages[:1] = b"O"
log.write(b"two")
pages[1:2] = b"N"
print(os.pread(log.fileno(), 9, 0)), pages.flush()""")).output == "b'ONetwo'\n"
    assert there.plain("cat log").output == "ONetwo"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("when", ["in the cut", "afterwards"])
def test_a_fenced_holder_of_another_files_lock_costs_a_bystander_no_line(lab, when):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.plain("touch log lock")
    logger = python("""import os
log = os.open("log", os.O_WRONLY | os.O_APPEND)
while print() or (line := input()): os.write(log, line.encode() + b"\\n")
os.close(log)""")
    holder, bystander = (office.start_plain(way + logger, stdin=subprocess.PIPE) for way in ["flock lock ", ""])
    holder.read_line(), bystander.read_line()
    office.link("--cut")
    holder.tell("fenced\n"), holder.read_line()
    if when == "in the cut":
        bystander.tell("first\n")
    centre.plain("flock lock true")
    office.link("--heal")
    holder.tell()
    assert "Input/output error" in holder.finish(1).errors
    bystander.tell("first\n" * (when == "afterwards") + "second\n\n"), bystander.finish()
    assert centre.plain("cat log").output == "first\nsecond\n"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
def test_fsync_through_another_descriptor_tells_of_a_fenced_holders_lost_writes(lab):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.plain("touch log lock")
    holder = office.start_plain("flock lock " + python("""import os
first, second = os.open("log", os.O_WRONLY), os.open("log", os.O_WRONLY)
print(), input(), os.write(first, b"text"), print(), input(), os.fsync(second)"""), stdin=subprocess.PIPE)
    holder.read_line(), office.link("--cut"), holder.tell(), holder.read_line()
    centre.plain("flock lock true"), office.link("--heal"), holder.tell()
    assert "Input/output error" in holder.finish(1).errors
