"""A mostly empty disk image is small to `du`, `tar -S` and quotas."""
import json

import pytest
from harness import ahead
from harness.rigs.outsider import python

MIB, BLOCK = 1 << 20, 1 << 16
WAYS = ["mount", "job", "job with wrong guesses"]


def run(client, way, script):
    return (client.plain(script) if way == "mount" else client.run(script, *["--chaos", "20"] * ("wrong" in way))).output


def used(lab):
    return json.loads(ahead(f"quota list {lab.folder} --json").output)["volume"]["bytes"]


@pytest.mark.parametrize("way", WAYS)
def test_an_image_costs_only_what_has_been_written(lab, way):
    ahead(f"quota set {lab.folder} / 4MiB")
    sizes = run(lab.client("client", rtt="10ms"), way, """truncate -s 1T image
        for at in 0 300 1000
        do head -c 1M /dev/urandom | dd of=image bs=1M seek=$at conv=notrunc iflag=fullblock status=none; done
        du -B1 image | cut -f1; tar -Scf - image | wc -c
        fallocate -p -o 300M -l 1M image; df image >/dev/null; du -B1 image | cut -f1""")
    assert [int(size) // BLOCK for size in sizes.split()] == [48, 48, 32]
    assert used(lab) == 2 * MIB
    assert (lab.client("colleague").mount / "image").stat().st_blocks * 512 == 2 * MIB
    ahead(f"fsck {lab.folder}")


@pytest.mark.parametrize("way", WAYS)
def test_the_write_that_fills_one_hole_too_many_fails_and_overwriting_still_works(lab, way):
    ahead(f"quota set {lab.folder} / 1MiB")
    assert run(lab.client("client", rtt="10ms"), way, python("""import errno, os
file = os.open("image", os.O_WRONLY | os.O_CREAT)
os.ftruncate(file, 1 << 30)
try:
    for n in range(40): os.pwrite(file, b"new", n << 20), os.pwrite(file, b"again", 7)
except OSError as error: print(n, errno.errorcode[error.errno])
for n in range(16): os.pwrite(file, b"over", (n << 20) + 999)
os.close(file)""")) == "16 EDQUOT\n"
    assert used(lab) == MIB


@pytest.mark.parametrize("way", WAYS)
def test_the_count_follows_any_changes(lab, way):
    run(lab.client("client"), way, python("""import ctypes, os, random
random.seed(1)
file, block, punch = os.open("image", os.O_RDWR | os.O_CREAT), 65536, ctypes.CDLL(None).fallocate
place = lambda: random.choice([2, 254, 65534]) * block + random.randrange(6 * block)  # where the tree gets higher
os.ftruncate(file, 2 * block)
for _ in range(60):
    for _ in range(random.randrange(1, 5)):
        random.choice([lambda: os.ftruncate(file, place()),
                       lambda: punch(file, 3, ctypes.c_long(place()), ctypes.c_long(random.randrange(1, 3 * block))),
                       *[lambda: os.pwrite(file, bytes([random.randrange(3)]) * random.randrange(1, 3 * block), place())] * 4])()
    os.fsync(file)
    full = sum(any(os.pread(file, block, (first + n) * block)) for first in (2, 254, 65534) for n in range(10))
    assert os.fstat(file).st_blocks >= 128 * full
    ctypes.CDLL(None).syncfs(file)  # for which a job waits until all is saved
    assert os.fstat(file).st_blocks == max(128 * full, 1)"""))
    ahead(f"fsck {lab.folder}")


def test_written_zeros_and_fallocate_count_until_holes_are_made(lab):
    client = lab.client("client")
    client.plain("head -c 2M /dev/zero >written; fallocate -l 2M reserved")
    assert used(lab) == 4 * MIB
    client.plain("fallocate -p -l 2M written; fallocate -p -l 2M reserved")
    assert used(lab) == 2 * 512


def test_tar_finds_the_unsaved_stores_to_a_file_that_is_all_holes(lab):
    assert lab.client("client").plain(python("""import mmap, os
file = os.open("image", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 1 << 20)
pages = mmap.mmap(file, 0)
pages[:6] = b"stored"
os.system("tar -Scf image.tar image; tar -xOf image.tar | head -c 6")""")).output == "stored"


@pytest.mark.parametrize("way", WAYS[:2])
def test_the_ioctls_about_blocks_work_or_fail_as_on_nfs(lab, way):
    assert run(lab.client("client"), way, "echo text >file; " + python("""import errno, fcntl, os, struct
for request in 2, 0x5460, 0xC020660B:  # FIGETBSZ, FIOQSIZE, FS_IOC_FIEMAP
    try: print(*struct.unpack_from("i", fcntl.ioctl(os.open("file", 0), request, bytes(32))))
    except OSError as error: print(errno.errorcode[error.errno])""")).split() == ["4096", "512", "ENOTSUP"]
