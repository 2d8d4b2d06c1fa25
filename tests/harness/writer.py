"""A steady writer whose every report of a saved file is checked afterwards."""
import tempfile
import threading
import time
from pathlib import Path

from .job import eventually

# Every fourth file is too large to ride in etcd.
SCRIPT = """mkdir {folder}; cd {folder}
for ((i = 0; ; i++)); do
  [ -e {stop} ] && break
  sum=$(head -c $((i % 4 ? 300 : {large})) /dev/urandom | tee f$i | md5sum)
  echo $i >> log
  echo "${{sum%% *}}  f$i"
  sleep {rest}
done"""


class Writer:
    """Writes on the client until finish(), under `ahead run` or on the plain mount."""

    def __init__(self, client, ahead, large=200_000, rest=0.01, cwd="."):
        place = Path(tempfile.mkdtemp(dir=client.lab.scratch))
        self._stop, self._sums, self._folder = place / "stop", place / "sums", f"{cwd}/{place.name}"
        script = SCRIPT.format(folder=place.name, stop=self._stop, large=large, rest=rest)
        self._job = (client.start if ahead else client.start_plain)(script, cwd=cwd)
        self.lines, self.moments = [], []
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self):
        while line := self._job.read_line():
            self.moments.append(time.monotonic())
            self.lines.append(line)

    def goes_on(self, files=5):
        """Waits until it has saved that many more."""
        goal = len(self.lines) + files
        eventually(lambda: len(self.lines) >= goal or not self._reader.is_alive())
        assert len(self.lines) >= goal, self._job.errors

    def longest_stall(self, since):
        moments = [since] + [moment for moment in self.moments if moment > since]
        return max(later - earlier for earlier, later in zip(moments, moments[1:]))

    def finish(self):
        self._stop.touch()
        self._reader.join(120)
        self._job.finish()

    def check(self, reader):
        """`reader` is a client that has cached none of it."""
        self._sums.write_text("".join(self.lines))
        log = reader.plain(f"md5sum --quiet -c {self._sums} >&2; cat log", cwd=self._folder).output
        assert log.split() == [str(i) for i in range(len(self.lines))], "appends were lost or repeated"
