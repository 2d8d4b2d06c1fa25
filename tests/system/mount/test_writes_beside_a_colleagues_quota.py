"""A shell ignores what `close` returns, so a write for which there is no room must fail by itself."""
import subprocess

import pytest
from harness import ahead, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.pages import start_paused
from harness.rigs.program import ASK, ask


@pytest.mark.parametrize("quota, before", [(8 << 30, ":"), (1 << 20, ":"), (1 << 20, "printf header >&3")])
def test_a_write_fails_if_a_colleague_has_just_used_up_the_quota(lab, quota, before):
    """P82."""
    ann, bob = lab.client("ann"), lab.client("bob")
    ahead(f"quota set {lab.folder} / {quota}")
    script = ann.start_plain(f"exec 3>copy; {before}; echo; read; printf %999s x >&3 || echo refused", stdin=subprocess.PIPE)
    script.read_line(), bob.plain(f"fallocate -l {quota - 512} ballast"), ann.link("--rtt=500ms"), script.tell()
    assert script.finish().output == "refused\n"


def test_a_clients_first_write_fails_in_a_volume_that_is_full(lab):
    lab.client("bob").plain("touch log; fallocate -l 1M ballast"), ahead(f"quota set {lab.folder} / 1MiB")
    assert lab.client("ann", rtt="200ms").plain("printf %999s x >>log || echo refused").output == "refused\n"


def test_a_write_that_has_returned_is_saved_beyond_a_new_quota_and_the_next_is_refused(lab):
    """P2, P82. The client has not heard that the volume has been given a quota."""
    ann = lab.client("ann", settings=["syncfs_may_miss_writes = true"])
    ann.plain("echo precious >results")
    script = ann.start_plain(ASK, stdin=subprocess.PIPE)
    draft = ask(script, 'os.open("draft", os.O_WRONLY | os.O_CREAT)')
    ann.link("--cut"), ahead(f"quota set {lab.folder} / 1KiB")
    assert ask(script, f'os.write({draft}, b"precious" * 100)') == "800"
    ann.link("--heal"), script.finish()
    assert ann.plain("printf %999s x >>draft || echo refused").output == "refused\n"
    assert lab.client("bob").plain("cat draft").output == "precious" * 100


def test_a_write_that_has_returned_is_saved_behind_a_page_that_a_new_quota_refuses(lab):
    """P82. It is large enough to be sent before the page has been judged."""
    ann = lab.client("ann", settings=["syncfs_may_miss_writes = true"])
    ann.plain("truncate -s 1M table")
    program = start_paused(ann, "start_plain", """import ctypes
file, log = os.open("table", os.O_RDWR), os.open("table", os.O_WRONLY | os.O_APPEND)
pages = mmap.mmap(file, 0)
pages[0], pause()
pages[0] = 1
ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 2), pause()
os.write(log, b"precious" * 500000), pause(), pages.flush()""")
    ann.link("--cut"), ahead(f"quota set {lab.folder} / 1KiB"), program.tell(), program.read_line()
    eventually(lambda: not has_no_batches(ann)), program.tell()
    assert program.read_line() == "ready\n", program.errors
    ann.link("--heal"), program.tell()
    assert "quota" in program.finish(1).errors
    assert lab.client("bob").plain("grep -ao precious table | wc -l", status=None).output == "500000\n"


def test_a_waiting_write_whose_caller_is_killed_in_an_outage_lands_on_no_later_save(lab):
    """P12."""
    ann, bob = lab.client("ann"), lab.client("bob")
    ahead(f"quota set {lab.folder} / 1GiB")
    script = ann.start_plain("exec 3>result; echo; read; echo old >&3", stdin=subprocess.PIPE)
    script.read_line(), eventually(lambda: has_no_batches(ann)), ann.link("--cut"), script.tell()
    eventually(lambda: not has_no_batches(ann))
    script.kill(), script.finish(None), bob.plain("echo new >result"), ann.link("--heal")
    assert ann.plain("sync result; cat result").output == "new\n"
