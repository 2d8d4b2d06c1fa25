"""What the tests of stores, moves and membership share."""
import re
import time
from pathlib import Path

from harness import BIN, Job
from harness.rigs.cluster import log

HASTY = ["patience = '10s'"]


def is_running(lab, number):
    try:
        return Path(f"/proc/{lab.pid(f'server-{number}')}/stat").read_text().rsplit(")", 1)[1].split()[0] not in "ZX"
    except OSError:
        return False


def last_words(lab, *numbers):
    return "\n".join(f"server {number}: {re.findall('error: .*', log(lab, number))[-1:]}" for number in numbers)


def within(seconds, condition):
    """As eventually(), but it returns whether that happened."""
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def start_move(lab, path, group):
    return lab.adopt(Job(f"{BIN}/ahead volume move {lab.folder} {path} --group {group}", lab.folder))


SAVE = "dd if=/dev/urandom of={0} bs=5000 count=1 conv=fsync status=none; cksum <{0}"


def address_of(lab, number, port="listen"):
    host, at = lab.server_config(number)[port].rsplit(":", 1)
    return host, int(at)
