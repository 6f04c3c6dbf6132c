"""Just enough of an NBD client for thousands of guests in one process."""

import asyncio
import struct
from typing import Self

READ, WRITE = 0, 1
OPTION_GO, REPLY_ACK, FLAG_FUA = 7, 1, 1
REQUEST_MAGIC = 0x25609513


class Connection:
    """Carries one request at a time."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    @classmethod
    async def open(cls, port: int, export: str) -> Self:
        self, name = cls(*await asyncio.open_connection("127.0.0.1", port)), export.encode()
        await self.receive(18)
        self.writer.write(struct.pack(">I8sIII", 1, b"IHAVEOPT", OPTION_GO, len(name) + 6, len(name)) + name + b"\0\0")
        kind = 0
        while kind != REPLY_ACK:
            _, _, kind, length = struct.unpack(">QIII", await self.receive(20))
            body = await self.receive(length)
            if kind >> 31:
                self.writer.close()
                raise ConnectionRefusedError(body.decode(errors="replace"))
        return self

    async def receive(self, length: int) -> bytes:
        try:
            return await self.reader.readexactly(length)
        except (OSError, EOFError) as error:
            self.writer.close()
            raise ConnectionError("the node hung up") from error

    async def read(self, offset: int, length: int) -> tuple[int, bytes]:
        """Gives the errno and the bytes."""
        errno = await self.request(0, READ, offset, length, b"")
        return errno, b"" if errno else await self.receive(length)

    async def write(self, offset: int, data: bytes) -> int:
        """Writes durably, and gives the errno."""
        return await self.request(FLAG_FUA, WRITE, offset, len(data), data)

    async def request(self, flags: int, command: int, offset: int, length: int, data: bytes) -> int:
        self.writer.write(struct.pack(">IHHQQI", REQUEST_MAGIC, flags, command, 0, offset, length) + data)
        return int(struct.unpack(">IIQ", await self.receive(16))[1])
