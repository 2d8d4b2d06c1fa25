"""Makes the disks of a lab's servers slow, or makes them hang. Their etcd members are not affected."""
import subprocess
from pathlib import Path

FOR_EVER = 10**9


class FaultyDisks:
    """Making one restarts the servers. With `of_reads`, each of their reads costs one more system call."""

    def __init__(self, lab, of_reads=False):
        self._lab, shim = lab, lab.scratch / "faulty_disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("faulty_disk.c")], check=True)
        for server in range(1, lab.servers + 1):
            reads = f"READ_FAULT={self._fault(server, 'read')}\n" if of_reads else ""
            (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={shim}\nSYNC_FAULT={self._fault(server)}\n{reads}")
        lab.server("all", "kill")
        lab.server("all", "start")

    def _fault(self, server, call="sync"):
        return self._lab.scratch / f"{call}-fault-{server}"

    def slow(self, server, milliseconds, only="/"):
        """Each sync of a path that contains `only` takes that long."""
        self._fault(server).write_text(f"{milliseconds} {only}")

    def hang(self, server, only="/"):
        self.slow(server, FOR_EVER, only)

    def hang_reads(self, server, only):
        self._fault(server, "read").write_text(f"{FOR_EVER} {only}")

    def heal(self, server):
        for call in "sync", "read":
            self._fault(server, call).unlink(missing_ok=True)
