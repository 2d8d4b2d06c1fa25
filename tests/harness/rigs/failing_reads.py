"""For servers whose disks fail reads."""
import subprocess

from harness import PROGRAMS


def restart_with_faults(lab, number):
    """Returns the file that arms programs/failing_calls.c."""
    shim, fault = lab.scratch / "faults.so", lab.scratch / f"fault-{number}"
    if not shim.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, PROGRAMS / "failing_calls.c"], check=True)
    (lab.folder / f"server-{number}/environment").write_text(f"LD_PRELOAD={shim}\nDISK_FAULT={fault}\n")
    restart(lab, number)
    return fault


def restart(lab, number):
    lab.server(number, "stop")
    lab.server(number, "start")
