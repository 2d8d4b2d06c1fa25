"""Python programs that are written in a test."""
import textwrap

from harness import PYTHON


def program(lab, text, name="program.py"):
    """The command that runs this Python text."""
    (lab.scratch / name).write_text(textwrap.dedent(text))
    return f"{PYTHON} -u {lab.scratch / name}"


ASK = f"""{PYTHON} -uc 'import errno, os, sys
for line in sys.stdin:
    try: print(eval(line))
    except OSError as error: print(errno.errorcode[error.errno])'"""


def ask(program, expression):
    program.tell(expression + "\n")
    return program.read_line().strip()
