"""For looking into the directories of running servers."""
import glob


def found(lab, pattern):
    """Unlike Path.glob, it outlasts a directory that goes while `**` descends into it."""
    return [lab.folder / path for path in glob.glob(pattern, root_dir=lab.folder, recursive=True)]
