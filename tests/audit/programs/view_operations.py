"""Shared mappings that last for many turns, while their files are written, resized, renamed and removed."""
import ctypes
import mmap
import os
import zlib
from random import Random
from typing import NamedTuple

from file_operations import ROOTS, opened, operation

PAGE, PUNCH_HOLE = mmap.PAGESIZE, 3
SIZES = 100, PAGE, 3 * PAGE + 7, 70 * PAGE
LIBC = ctypes.CDLL(None, use_errno=True)


class View(NamedTuple):
    pages: mmap.mmap
    file: int
    is_writable: bool


VIEWS: list[View] = []  # a fork inherits them


def name_of_a_file(dice: Random, root: str) -> str:
    return f"{root}/{dice.choice('vw')}-board"


def add_view(dice: Random) -> int:
    def map_it(file: int) -> int:
        if not os.fstat(file).st_size:
            os.ftruncate(file, dice.choice(SIZES))
        is_writable = dice.random() < 0.8
        VIEWS.append(View(mmap.mmap(file, 0, prot=mmap.PROT_READ | mmap.PROT_WRITE * is_writable), os.dup(file), is_writable))
        return len(VIEWS[-1].pages)
    return opened(dice, name_of_a_file(dice, dice.choice(ROOTS)), os.O_RDWR | os.O_CREAT, map_it)


def drop_view(view: View) -> None:
    VIEWS.remove(view)
    view.pages.close()
    os.close(view.file)


def read_into(part: memoryview, file: int) -> int:
    with open(file, "rb", buffering=0, closefd=False) as reader:
        reader.seek(0)
        return reader.readinto(part)


def touch_pages(dice: Random, token: str, view: View) -> object:
    """It stays within the file, beyond whose end a page gives SIGBUS."""
    end, other = min(len(view.pages), view.pages.size()), dice.choice(VIEWS)
    start = dice.randrange(end or 1)
    with memoryview(view.pages)[start:min(end, start + dice.choice([60, 60, PAGE, 40 * PAGE]))] as part:
        calls = [lambda: zlib.crc32(part), lambda: zlib.crc32(view.pages[:end]), view.pages.flush]
        if view.is_writable:
            calls += [lambda: part.__setitem__(slice(None), token.encode().ljust(len(part), b"#")[:len(part)])] * 4
        if not os.path.sameopenfile(view.file, other.file):  # The result of an overlapping copy is not defined.
            calls += [lambda: os.pwrite(other.file, part, start)] + [lambda: read_into(part, other.file)] * view.is_writable
        return dice.choice(calls)()


def use_file(dice: Random, token: str, view: View) -> object:
    root, offset = dice.choice(ROOTS), dice.randrange(dice.choice(SIZES))

    def by_name(flags: int) -> int:
        return opened(dice, name_of_a_file(dice, root), os.O_WRONLY | flags, lambda file: os.write(file, token.encode()))

    if dice.random() < 0.03:  # These may move the file to the mount, where it stays until it is unmapped.
        return view.pages.resize(dice.choice(SIZES)) if view.is_writable else view.pages.madvise(mmap.MADV_DONTNEED)
    return dice.choice([
        lambda: os.pwrite(view.file, token.encode(), offset), lambda: zlib.crc32(os.pread(view.file, 999_999, 0)),
        lambda: os.ftruncate(view.file, dice.choice([offset, *SIZES])), lambda: os.fsync(view.file),
        lambda: LIBC.fallocate(view.file, PUNCH_HOLE, ctypes.c_long(offset), ctypes.c_long(dice.choice(SIZES))),
        lambda: (os.ftruncate(view.file, offset), os.ftruncate(view.file, len(view.pages))),
        lambda: by_name(os.O_APPEND), lambda: by_name(dice.choice([0, os.O_TRUNC])),
        lambda: os.unlink(name_of_a_file(dice, root)),
        lambda: os.rename(name_of_a_file(dice, root), name_of_a_file(dice, root)), lambda: drop_view(view)])()


@operation
def view(dice: Random, token: str) -> object:
    if len(VIEWS) < dice.choice([1, 1, 1, 3]):
        return add_view(dice)
    return dice.choice([touch_pages, touch_pages, use_file])(dice, token, dice.choice(VIEWS))
