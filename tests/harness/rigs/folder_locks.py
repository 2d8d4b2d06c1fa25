"""For tests of `flock` on directories."""
import subprocess


def hold(start, command):
    holder = start(f"{command} -c 'test -e lock; echo held; read x'", stdin=subprocess.PIPE)
    assert holder.read_line() == "held\n"
    return holder
