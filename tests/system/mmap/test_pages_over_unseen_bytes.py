"""The kernel saves a mapping's pages whole, and drops them when it empties a file. Neither may lose bytes in silence."""
import contextlib
from pathlib import Path

import pytest
from harness import ahead, eventually
from harness.lab import KERNEL
from harness.rigs.pages import each_way, finish, pretend_old_kernel, set_aside, start, start_paused
from harness.stale import await_rest

HOLDER = """file = os.open("table", os.O_RDWR)
fcntl.lockf(file, fcntl.LOCK_EX, 4, 0)
pages = mmap.mmap(file, 0, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC * {is_executable})
pages[0], pause()
pages[:4] = b"AAAA"
pause()
try: os.fsync(file), print("saved")
except OSError as error: print(os.strerror(error.errno))"""


def store_beside(lab, how, size, offset, is_claimed=False):
    """One machine stores to its locked record, and has not heard that another has written its own at `offset`."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"printf -- -------- >table; truncate -s {size} table")
    # In a job, only an executable mapping has the kernel's pages.
    holder = start_paused(office, how, HOLDER.format(is_executable=how == "start" and not is_claimed))
    office.link("--cut"), holder.tell()
    if is_claimed:  # Its output is held until the store is saved.
        await_rest(holder)
    else:
        assert holder.read_line() == "ready\n", holder.errors
    write = f'file = os.open("table", os.O_RDWR)\nfcntl.lockf(file, fcntl.LOCK_EX, 4, {offset})\n'
    start(centre, "start_plain", write + f'os.pwrite(file, b"BBBB", {offset}), os.fsync(file)').finish()
    office.link("--heal")
    if is_claimed:
        assert holder.read_line() == "ready\n", holder.errors
    holder.tell()
    return holder.finish(None).output, (centre.mount / "table").read_bytes(), set_aside(office)


@each_way
@pytest.mark.parametrize("size", [8, 8192])
def test_a_page_that_would_undo_a_colleagues_record_is_refused_and_set_aside(lab, how, size):
    """P12, P44."""
    told, saved, aside = store_beside(lab, how, size, 4)
    assert (told, saved[:8], aside[:8]) == ("Input/output error\n", b"----BBBB", b"AAAA----")


@each_way
@pytest.mark.parametrize("size, offset", [(8192, 4096), (8, 8)], ids=["next page", "beyond the end"])
def test_a_page_is_saved_though_a_colleague_has_changed_other_bytes(lab, how, size, offset):
    told, saved, aside = store_beside(lab, how, size, offset)
    assert (told, saved[:8], saved[offset:offset + 4], aside) == ("saved\n", b"AAAA----", b"BBBB", b"")


@pytest.mark.parametrize("size, offset", [(8, 4), (8192, 4), (8192, 4096), (8, 8)])
def test_a_jobs_own_page_is_saved_beside_a_colleagues_record_wherever_that_lies(lab, size, offset):
    """P12, P28."""
    expected = bytearray(b"AAAA----".ljust(size, b"\0"))
    expected[offset:offset + 4] = b"BBBB"
    assert store_beside(lab, "start", size, offset, is_claimed=True) == ("saved\n", expected, b"")


def write_and_store_beside(lab, writes, offset, outcome):
    """The first write leaves at once, and the others wait behind it with the page."""
    office, centre = lab.client("office", settings=["syncfs_may_miss_writes = true"]), lab.client("centre")
    centre.plain("printf %8192s . >table")
    holder = start_paused(office, "start_plain", f"""file = os.open("table", os.O_RDWR)
fcntl.lockf(file, fcntl.LOCK_EX, 4, 0)
pages = mmap.mmap(file, 0)
pages[0], pause()
for at in range({writes}): os.pwrite(file, b"w", 100 + 2 * at)
pages[:4] = b"AAAA"
pause()
try: os.fsync(file), print("saved")
except OSError as error: print(os.strerror(error.errno))""")
    office.link("--cut"), holder.tell()
    assert holder.read_line() == "ready\n", holder.errors
    centre.plain(f"printf BBBB | dd of=table bs=1 seek={offset} conv=notrunc")
    holder.tell()
    eventually(lambda: Path(f"/proc/{holder.process.pid}/syscall").read_text().startswith("74 "))  # fsync
    office.link("--heal")
    assert holder.finish(None).output == outcome + "\n"
    saved = (centre.mount / "table").read_bytes()
    assert (saved[:4] == b"AAAA", saved[offset:offset + 4], saved.count(b"w")) == (outcome == "saved", b"BBBB", writes)


@pytest.mark.skipif(KERNEL < (6, 6), reason="a write goes through the kernel's page")
@pytest.mark.parametrize("offset, outcome", [(4096, "saved"), (4, "Input/output error")], ids=["next page", "same page"])
@pytest.mark.parametrize("writes", [1, 3])
def test_a_page_that_was_read_with_unsaved_writes_is_refused_only_for_a_colleagues_bytes(lab, writes, offset, outcome):
    """P44."""
    write_and_store_beside(lab, writes, offset, outcome)


@pytest.mark.parametrize("offset, outcome", [(4096, "saved"), (4, "Input/output error")], ids=["next page", "same page"])
@pytest.mark.parametrize("writes", [0, 1, 3])
def test_an_old_kernels_page_that_was_written_to_is_refused_only_for_a_colleagues_bytes(lab, writes, offset, outcome):
    """P44."""
    pretend_old_kernel(lab)
    write_and_store_beside(lab, writes, offset, outcome)


@each_way
def test_a_page_is_saved_beside_its_own_machines_writes_and_truncations(lab, how):
    office = lab.client("office")
    start(office, how, """file = os.open("table", os.O_RDWR | os.O_CREAT)
fcntl.lockf(file, fcntl.LOCK_EX, 4, 0), os.ftruncate(file, 8192)
pages = mmap.mmap(file, 0)
for turn in range(1, 20):
    pages[turn] = pages[4096 + turn] = turn
    os.pwrite(file, bytes([turn]), 100 + turn), os.ftruncate(file, 8192 + turn)
    if turn % 3 == 0: pages.flush()
os.fsync(file)""").finish()
    saved = (lab.client("centre").mount / "table").read_bytes()
    assert saved[:20] == saved[100:120] == saved[4096:4116] == bytes(range(20))


@pytest.mark.lab(leases=False)  # or the colleague's look would keep the truncation waiting
def test_a_store_is_kept_beside_an_open_that_empties_the_file(lab):
    """P2. The servers have emptied the file, but the open has not heard so, when another program writes and stores to it."""
    office, centre = lab.client("office", settings=["syncfs_may_miss_writes = true"]), lab.client("centre")
    storer = start_paused(office, "start_plain", """file = os.open("table", os.O_RDWR | os.O_CREAT, 0o644)
os.ftruncate(file, 4096)
pages = mmap.mmap(file, 0)
pages[:3] = b"old"
pages.flush(), pause(), os.pwrite(file, b"w", 8191)
pages[100:103] = b"new"
pages.flush()""")
    emptier = start_paused(office, "start_plain", 'os.stat("table"), pause(), os.open("table", os.O_WRONLY | os.O_TRUNC)')
    office.link("--cut-down"), emptier.tell()
    eventually(lambda: (centre.mount / "table").stat().st_size == 0)
    storer.tell()
    process = Path(f"/proc/{storer.process.pid}")
    # It waits for the kernel's lock on the file, or has got as far as msync.
    eventually(lambda: "State:\tD" in (process / "status").read_text() or (process / "syscall").read_text().startswith("26 "))
    office.link("--heal"), emptier.finish(), storer.finish()
    saved = (centre.mount / "table").read_bytes()
    assert (saved[:3], saved[100:103], saved[8191:]) == (bytes(3), b"new", b"w")


def test_a_mapping_gets_no_sigbus_after_refused_stores_on_an_old_kernel(lab):
    """Its descriptor's reads fail all the same."""
    pretend_old_kernel(lab)
    office = lab.client("office")
    office.plain("truncate -s 64M table"), ahead(f"quota set {lab.folder} / 1KiB")
    program = start(office, "start_plain", """file = os.open("table", os.O_RDWR)
pages = mmap.mmap(file, 0)
for call in lambda: (pages.write(b"x"), pages.flush()), lambda: pages[-1], lambda: os.pread(file, 1, 0):
    try: print(call())
    except OSError as error: print(os.strerror(error.errno))""")
    assert program.finish().output.splitlines() == ["Disk quota exceeded", "0", "Input/output error"]


@pytest.mark.parametrize("ending, how", [("kill", "plain"), ("stop", "plain"), ("kill", "run")])
def test_a_file_whose_stores_were_lost_with_the_daemon_replaces_no_other_unawares(lab, ending, how):
    """P2. A linker maps its output, closes it, and renames it over the good version. The link is cut, so nothing is saved."""
    office = lab.client("office")
    office.plain("echo good >saved; truncate -s 4096 finished draft")
    mapper = 'pages = mmap.mmap(os.open("{}", os.O_RDWR), 0)\npages[0], pause()\npages[:3] = b"new"\npause()'
    finished = start_paused(office, "start_plain", mapper.format("finished"))
    finished.tell(), finish(finished)
    linker = start_paused(office, "start_plain", mapper.format("draft"))
    eventually(lambda: len(list(office.folder.glob("state/lost/*"))) <= 1)
    office.link("--cut"), linker.tell(), linker.read_line()
    office.daemon(ending), linker.kill(), linker.finish(None), office.link("--heal"), office.daemon("start")
    assert "Input/output error" in getattr(office, how)("mv draft saved", status=1).errors
    assert office.plain("cat saved; mv finished saved; head -c 3 saved").output == "good\nnew"


@pytest.mark.lab(leases=False)
def test_a_folders_rename_comes_after_the_stores_that_an_old_kernel_keeps_back(lab):
    """P2. It sends no page of a file while another thread's truncation or fsync waits."""
    pretend_old_kernel(lab)
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("mkdir draft; truncate -s 4096 draft/table")
    mapper = start_paused(office, "start_plain", """file = os.open("draft/table", os.O_RDWR)
pages = mmap.mmap(file, 0)
pages[0], pause()
if not os.fork(): os.ftruncate(file, 8192), os._exit(0)
pause()
pages[:3] = b"new"
pause(), os.wait()""")
    mover = start_paused(office, "start_plain", 'os.path.exists("final"), pause(), os.rename("draft", "final")')
    office.link("--cut-down"), mapper.tell(), mapper.read_line()
    eventually(lambda: (centre.mount / "draft/table").stat().st_size == 8192)
    mapper.tell(), mapper.read_line(), mover.tell()
    # The rename is one batch, which gets through at once unless it waits for the truncation's answer.
    with contextlib.suppress(AssertionError):
        eventually((centre.mount / "final").exists, 3)
    seen = centre.plain("head -c 3 final/table || printf new").output
    office.link("--heal"), mover.finish(), finish(mapper)
    assert seen == centre.plain("head -c 3 final/table").output == "new"
