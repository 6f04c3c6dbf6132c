"""The least NBD client. Failures raise OSError, which is a ConnectionError unless the server answered with an error or took too long."""

import json
import socket
import struct

READ, WRITE, FLUSH, TRIM = 0, 1, 3, 4
REQUEST_MAGIC = 0x25609513
FIXED_NEWSTYLE, OPTION_GO, REPLY_ACK, REPLY_IS_ERROR = 1, 7, 1, 1 << 31
GREETING_LENGTH = 18
# Longer than a request may wait.
TIMEOUT_SECONDS = 60


class Client:
    def __init__(self, node, name):
        """Connects through a new URL of the disk or snapshot."""
        asked = node.cluster.run("disk", "url", name, "--json", node=node, timeout=TIMEOUT_SECONDS)
        if asked.returncode != 0:
            raise ConnectionRefusedError(asked.stdout + asked.stderr)
        export = json.loads(asked.stdout)["export"]
        self.socket = socket.create_connection(("127.0.0.1", node.port + 2), TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.take(GREETING_LENGTH)
        option = struct.pack(">I", len(export)) + export.encode() + struct.pack(">H", 0)
        self.socket.sendall(struct.pack(">I8sII", FIXED_NEWSTYLE, b"IHAVEOPT", OPTION_GO, len(option)) + option)
        kind = None
        while kind != REPLY_ACK:
            _, _, kind, length = struct.unpack(">QIII", self.take(20))
            body = self.take(length)
            if kind & REPLY_IS_ERROR:
                raise ConnectionRefusedError(body.decode(errors="replace"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def take(self, count):
        data = bytearray()
        while len(data) < count:
            if not (more := self.socket.recv(count - len(data))):
                raise ConnectionResetError("the server closed the connection")
            data += more
        return bytes(data)

    def batch(self, requests):
        """Sends them all at once, each a (command, offset, length, data). Returns what the reads among them found."""
        self.socket.sendall(b"".join(
            struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, handle, offset, length) + data
            for handle, (command, offset, length, data) in enumerate(requests)
        ))
        found = {}
        for _ in requests:
            _, error, handle = struct.unpack(">IIQ", self.take(16))
            command, offset, length, _ = requests[handle]
            if error:
                raise OSError(f"command {command} at {offset} failed with errno {error}")
            if command == READ:
                found[handle] = self.take(length)
        return found

    def read(self, offset, length):
        return self.batch([(READ, offset, length, b"")])[0]

    def flush(self):
        self.batch([(FLUSH, 0, 0, b"")])
