"""The daemon lists a caller's open files to see whether it counts on a lost lock. They may change while it looks."""
import subprocess

from harness.rigs.callers import python


def test_a_program_that_keeps_closing_a_folder_of_a_dead_mount_is_not_fenced(lab):
    """P186. The old daemon had claimed the lock of that folder for it, as for any that is open, but it never called flock."""
    office = lab.client("office")
    office.plain("mkdir folder")
    program = office.start_plain(python(lab, f"""
        folder = os.open("folder", os.O_RDONLY)
        print(), input()
        if not os.fork():
            for number in range(300): os.mkdir(f"{office.mount}/{{number}}")
            os._exit(0)
        while not (ended := os.waitpid(-1, os.WNOHANG))[0]:
            for copy in [os.dup(folder) for _ in range(20)]: os.close(copy)
        sys.exit(ended[1] != 0)"""), stdin=subprocess.PIPE)
    program.read_line()
    office.daemon("kill"), office.daemon("start")
    program.tell(), program.finish()
