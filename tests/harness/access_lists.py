"""POSIX access lists, between setfacl's short text and the bytes of Linux's attributes."""
import struct

ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
_TAGS = {("u", False): 1, ("u", True): 2, ("g", False): 4, ("g", True): 8, ("m", False): 16, ("o", False): 32}


def packed(text):
    """As in packed("u::rw-,u:1002:r--,g::---,m::r--,o::---"). The entries stay in the order given."""
    entries = []
    for entry in filter(None, text.split(",")):
        kind, who, rights = entry.split(":")
        bits = sum(bit for letter, bit in zip("rwx", (4, 2, 1)) if letter in rights)
        entries.append(struct.pack("<HHi", _TAGS[kind, bool(who)], bits, int(who or -1)))
    return struct.pack("<I", 2) + b"".join(entries)
