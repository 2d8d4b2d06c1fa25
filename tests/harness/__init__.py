"""What the system tests, the benchmarks and the demo share."""
from .job import PYTHON, Defect, Job, eventually, local
from .lab import BIN, PROGRAMS, ROOT, Client, Lab, ahead

__all__ = ["BIN", "PROGRAMS", "PYTHON", "ROOT", "Client", "Defect", "Job", "Lab", "ahead", "eventually", "local"]
