"""Python programs that are written in a test."""
import textwrap

from harness import PYTHON


def program(lab, text, name="program.py"):
    """The command that runs this Python text."""
    (lab.scratch / name).write_text(textwrap.dedent(text))
    return f"{PYTHON} -u {lab.scratch / name}"
