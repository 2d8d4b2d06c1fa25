"""For imports, exports and mirrors."""
import os
import shutil
import struct

OWN_MOUNTS = "unshare --mount" + (" --map-root-user" if os.geteuid() else "")


def change_at_random(top, dice):
    paths = sorted(top.rglob("*"))
    files = [path for path in paths if path.is_file() and not path.is_symlink()]
    place = dice.choice([top, *(path for path in paths if path.is_dir())]) / dice.choice("abc")
    other = dice.choice(paths or [place])
    kind = dice.choice(["folder"] * 4 + ["file"] * 3 + ["symlink", "link", "rename", "attribute", "nothing"])
    if kind == "attribute" and files:
        file = dice.choice(files)
        return os.removexattr(file, "user.k") if "user.k" in os.listxattr(file) else os.setxattr(file, "user.k", b"v")
    shutil.rmtree(place) if place.is_dir() else place.unlink(missing_ok=True)
    if kind == "folder":
        place.mkdir()
    elif kind == "file":
        place.write_bytes(dice.randbytes(dice.choice([0, 5, 70_000])))
    elif kind == "symlink":
        place.symlink_to("nowhere")
    elif kind == "link" and other.is_file():
        place.hardlink_to(other)
    elif kind == "rename" and os.path.lexists(other) and other not in place.parents:
        other.rename(place)


BITS = {"r": 0x1, "w": 0x2, "a": 0x4, "x": 0x20, "D": 0x40}
FLAGS = {"f": 0x1, "d": 0x2, "n": 0x4, "i": 0x8, "g": 0x40}


def xdr(aces):
    """Each is as nfs4_getfacl shows it, such as "D:g:501:rw"."""
    packed = struct.pack(">I", len(aces))
    for kind, flags, who, rights in (ace.split(":") for ace in aces):
        packed += struct.pack(">4I", "ADU".index(kind), sum(map(FLAGS.get, flags)), sum(map(BITS.get, rights)), len(who))
        packed += who.encode() + bytes(-len(who) % 4)
    return packed
