import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time

PYTHON = "/usr/bin/python3 -BIS"  # Debian's, reading and writing as few files as it can
ENV = os.path.realpath(shutil.which("env"))

# With vfork, a child that waits to enter a folder on the share would stop all our threads.
subprocess._USE_VFORK = False


class Defect(AssertionError):
    """A failed assertion of the product's, a crash or a sanitizer's report. No mark of a known bug excuses one."""


class Job:
    """A bash script, started at once. finish() sets `output`, `errors`, `status` and `seconds`."""

    def __init__(self, script, cwd, launcher=(), stats_file=None, env=None, stdin=subprocess.DEVNULL, wrapper=()):
        self.script, self.stats_file = script, stats_file
        self.daemons = []  # the pid of the one that it started with, if any
        self.expects_outage = False  # `errors` then lacks the notice that comes if a cut happens to last some seconds
        self._errors = tempfile.TemporaryFile("w+", errors="replace")
        self._started = time.monotonic()
        # Entering the share can wait for the servers. Between fork and exec that would hold open the pipes of every
        # command that another thread is starting, such as the one that resumes those servers. So `env` does it.
        settings = [f"{name}={os.fsdecode(value)}" for name, value in (env or {}).items()]
        self.process = subprocess.Popen(
            [ENV, "-C", cwd, *settings, *wrapper, *launcher, "bash", "-eo", "pipefail", "-c", script],
            stdin=stdin, stdout=subprocess.PIPE, stderr=self._errors, errors="replace", start_new_session=True)
        self._await_entry()

    def _await_entry(self):
        """Returns once it is in its folder, so that the caller may cut its link."""
        with contextlib.suppress(OSError):  # It has ended.
            while os.readlink(f"/proc/{self.process.pid}/exe") == ENV:
                time.sleep(0.0005)
        if self.errors.startswith(f"{ENV}: "):
            self.process.communicate()
            raise OSError(self.errors)

    def read_line(self):
        """Waits for the next line, which `output` will then lack. Empty at the end."""
        line = b""
        while not line.endswith(b"\n") and (byte := os.read(self.process.stdout.fileno(), 1)):
            line += byte
        return line.decode()

    def tell(self, text="\n"):
        """Gives input to a job that was started with stdin=subprocess.PIPE."""
        self.process.stdin.write(text)
        self.process.stdin.flush()

    def finish(self, status=0, timeout=200):
        """Fails unless the script exits with `status`; None accepts any. A failed assertion always fails."""
        try:
            self.output = self.process.communicate(timeout=timeout)[0]
        except subprocess.TimeoutExpired:
            self.kill()
            raise AssertionError(f"still running after {timeout} s: {self._describe()}") from None
        self.seconds, self.status = time.monotonic() - self._started, self.process.returncode
        if "ahead: internal error" in self.errors:
            raise Defect(self._describe())
        assert status in (None, self.status), f"exit status {self.status}: {self._describe()}"
        return self

    def kill(self):
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)

    @property
    def errors(self):
        descriptor = self._errors.fileno()
        text = os.pread(descriptor, os.fstat(descriptor).st_size, 0).decode(errors="replace")
        return re.sub(r"ahead: waiting: no answer from the servers .*\n", "", text) if self.expects_outage else text

    @property
    def stats(self):
        """What `ahead run --stats` wrote."""
        return json.loads(self.stats_file.read_text())

    def _describe(self):
        return f"{self.script[:500]}\n{self.errors[-3000:]}"


def local(script, cwd=".", status=0, timeout=200, **options):
    """Runs a script without `ahead run`."""
    return Job(script, cwd, **options).finish(status, timeout)


def eventually(condition, seconds=60):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"it did not happen within {seconds} s"
        time.sleep(0.02)
    return value
