"""An inotifywait, and changes with the events that it must hear of each."""
EVENTS = "create,delete,modify,close_write,attrib,move,delete_self"


class Watch:
    def __init__(self, start, path, *flags, **options):
        self.program = start(f"exec timeout 40 inotifywait -m -e {EVENTS} --format '%e %f' {path} 2>&1", *flags, **options)
        self.heard = []
        self.hears("Watches established.")

    def hears(self, *events):
        awaited = set(events)
        while awaited:
            line = self.program.read_line()
            assert line, f"{awaited} are not among {self.heard}"
            self.heard.append(line.strip())
            awaited.discard(line.strip())


STEPS = [("echo a >top.v", ["CREATE top.v", "MODIFY top.v", "CLOSE_WRITE,CLOSE top.v"]),
         ("echo b >>old.v", ["MODIFY old.v", "CLOSE_WRITE,CLOSE old.v"]), ("chmod 755 old.v", ["ATTRIB old.v"]),
         ("echo c >>old.v", ["MODIFY old.v"]), ("mv top.v chip.v", ["MOVED_FROM top.v", "MOVED_TO chip.v"]),
         ("mkdir sim", ["CREATE,ISDIR sim"]), ("mv sim run", ["MOVED_FROM,ISDIR sim", "MOVED_TO,ISDIR run"]),
         ("mv chip.v run", ["DELETE chip.v"]), ("ln -s old.v link", ["CREATE link"]), ("rm -r run", ["DELETE,ISDIR run"])]
