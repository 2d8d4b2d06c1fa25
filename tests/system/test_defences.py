"""What stands between a bug in the runtime and a wrong answer: docs/runtime-rules.md."""
from harness import PYTHON
