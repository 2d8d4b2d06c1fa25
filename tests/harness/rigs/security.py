"""Users, and raw connections to a lab's server."""
import shutil
import socket
import ssl


def put_in_place(lab, host):
    shutil.copytree(lab.scratch / "farm/credentials", host.folder / "credentials", dirs_exist_ok=True)


ALICE, BOB, NOBODY = "1001:1001:500", "1002:1002", 65534


def address_of(lab, server, offset=0):
    """The ports after the clients' are for peers and etcd."""
    host, port = lab.server_config(server)["listen"].rsplit(":", 1)
    return host, int(port) + offset


def connect(address, credentials=None, newest=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, newest
    if credentials:
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return context.wrap_socket(socket.create_connection(address, timeout=30))


def frame(body, flags=2):
    return len(body).to_bytes(2, "little") + bytes([flags]) + body


def answers(address, credentials, question=frame(b"\1\0"), **options):
    """By default the question is a Ping."""
    try:
        with connect(address, credentials, **options) as connection:
            connection.sendall(question)
            return connection.recv(100) != b""
    except (ssl.SSLError, ConnectionError):
        return False
