"""Shared mappings of gigabytes, as LMDB makes."""
import pytest
from harness import PYTHON, local
from harness.rigs.outsider import python
from harness.rigs.process import PROGRAMS
from harness.stale import NEW, OLD, Stale


@pytest.mark.parametrize("chaos", ["0", "25"])
@pytest.mark.parametrize("mebibytes", [8, 64])
@pytest.mark.parametrize("how", ["read", "write"])
def test_it_agrees_with_calls_and_with_other_processes(lab, how, mebibytes, chaos):
    script, saved = f"{PYTHON} {PROGRAMS}/huge_map.py {how} {chaos} {mebibytes}", f"head -c {mebibytes}M db | cksum"
    expected = local(f"{script}; {saved}", lab.scratch).output
    assert lab.client("client", "4ms").run(script, "--chaos", chaos).output + lab.client("centre").plain(saved).output == expected


def test_it_gets_nothing_of_a_wrong_guess(lab):
    stale = Stale(lab, python("""import mmap, os
print("ready"), input()
value, fd = open("header", "rb").read().strip() + b"!", os.open("db", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 1 << 30)
pages, places = mmap.mmap(fd, 0, access=mmap.ACCESS_READ), (0, 1 << 20, 5 << 20)
pages.madvise(mmap.MADV_RANDOM)
for at in places:
    assert pages[at] == 0
    os.pwrite(fd, value, at)
    os.fsync(fd)
print(*(pages[at:at + len(value)].decode() for at in places))
input()"""))
    stale.job.tell()
    assert stale.heal().output == f"{NEW}! {NEW}! {NEW}!\n"
    assert stale.centre.plain("head -c 6M db | tr -d '\\0'").output == f"{NEW}!" * 3 and not lab.on_server_disk(f"{OLD}!")


@pytest.mark.parametrize("call", ["os.pwrite(copy, piece, 0)", "os.pwritev(copy, [piece], 0)"], ids=["pwrite", "pwritev"])
def test_a_call_can_be_given_bytes_that_nobody_has_touched(lab, call):
    assert lab.client("client", "4ms").run(python(f"""import mmap, os
fd, copy = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("db", "copy"))
os.ftruncate(fd, 1 << 30)
pages = memoryview(mmap.mmap(fd, 0, access=mmap.ACCESS_READ))
for edge in 1 << 18, 1 << 20, 24 << 20:
    os.pwrite(fd, b"across", edge - 3)
    piece = pages[edge - 3:edge + 3]
    print({call}, os.pread(copy, 6, 0).decode())""")).output == "6 across\n" * 3
