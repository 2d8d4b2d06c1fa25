"""An office cache, for the clients of a lab."""
from . import BIN, Job, eventually


class OfficeCache:
    def __init__(self, lab):
        self.lab, self.folder = lab, lab.scratch / "office"
        (lab.scratch / "office.toml").write_text('listen = "127.0.0.1:0"\nfolder = "office"\n')
        self.job = lab.adopt(Job(f"exec {BIN}/ahead office-cache --config office.toml", lab.scratch))
        self.port = eventually(lambda: self.job.errors.partition("listening on port ")[2].strip())

    def client(self, name, rtt="0ms", **options):
        client = self.lab.client(name, rtt, settings=[f'office_cache = "127.0.0.1:{self.port}"'], **options)
        eventually(lambda: "using the office cache" in self.lab.logs()[name])
        return client
