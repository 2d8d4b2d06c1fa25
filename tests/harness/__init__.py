"""What the system tests, the benchmarks and the demo share."""
from .job import PYTHON, Job, eventually, local
from .lab import BIN, ROOT, Client, Lab, ahead

__all__ = ["BIN", "PYTHON", "ROOT", "Client", "Job", "Lab", "ahead", "eventually", "local"]
