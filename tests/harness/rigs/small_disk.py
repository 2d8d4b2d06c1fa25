"""For servers whose disks may not let them start."""
import contextlib
import subprocess

from harness import BIN


def start_if_it_can(lab, which, launcher=()):
    """As lab.server(which, "start"), but a server may end."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run([*launcher, BIN / "ahead-lab", "server", lab.folder, str(which), "start"], capture_output=True, timeout=8)
