"""For groups that lose most of their disks, or get old ones back."""
import shutil

from harness import ahead, local
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client


def found_again(lab, servers=(1, 2, 3), admit=True):
    """ "Most disks are lost for good" in docs/operate/recovery.md."""
    for number in servers:
        shutil.rmtree(data(lab, number) / "cluster", ignore_errors=True)
        (data(lab, number) / "found").touch()
    lab.server(",".join(map(str, servers)), "start")
    if admit:
        admit_users(lab)


def go_back_in_time(lab, lost_work):
    """Server 3 misses that work and survives. Returns the disks of servers 1 and 2, which had been taken for lost."""
    await_spare(lab.folder / "server-1", 1)
    lab.server(3, "stop")
    lost_work()
    lab.server("1,2", "stop")
    disks = [data(lab, number).rename(lab.scratch / f"disk-{number}") for number in (1, 2)]
    for number in 1, 2:
        data(lab, number).mkdir()
    return disks


def go_back_to_before_a_move(lab, number, to):
    """Every server is then down."""
    lab.volume("create", "chip", group=number)
    fresh_client(lab).plain("echo old >chip/f")
    lab.server(number, "stop"), local(f"cp -a {data(lab, number)} copy", lab.scratch), lab.server(number, "start")
    lab.volume("move", "chip", group=to)
    lab.server("all", "kill")
    local(f"rm -r {data(lab, number)}; mv copy {data(lab, number)}", lab.scratch)


def copy_first_disk(lab):
    lab.server(1, "stop"), local(f"cp -a {data(lab, 1)} copy", lab.scratch), lab.server(1, "start")


def is_refused_for_a_silent_group(lab, words):
    return "yet to hear from every other group" in ahead(words, status=1).errors
