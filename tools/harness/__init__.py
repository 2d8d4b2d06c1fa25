"""What the system tests, the benchmarks and the demo share."""
from .job import Job, eventually, local
from .lab import BIN, ROOT, Client, Lab

__all__ = ["BIN", "ROOT", "Client", "Job", "Lab", "eventually", "local"]
