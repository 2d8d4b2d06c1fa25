"""A lab in which a group that the test never uses is down."""
import subprocess

from .job import eventually
from .lab import BIN, Lab


def is_in_trouble(client):
    return subprocess.run([BIN / "ahead", "status", client.mount], capture_output=True).returncode == 1


class LabBesideOutage(Lab):
    """Server 1 is healthy. On each client a job waits for the volume `.down`, whose only server has been killed."""

    def __init__(self, servers=1, **options):
        super().__init__(servers=2, groups=2, **options)
        self.servers = self.groups = servers

    def __enter__(self):
        super().__enter__()
        self.volume("create", ".down", group=2)
        self.command("server", 2, "kill")
        return self

    def server(self, which, action):
        if action == "start":  # Or it would wait to hear from the other group that its disk is its latest.
            (self.folder / "server-1/data/vouch").touch()
        super().server(1, action)

    def client(self, *arguments, **options):
        client = super().client(*arguments, **options)
        client.start("mkdir .down/new")
        eventually(lambda: is_in_trouble(client))
        return client
