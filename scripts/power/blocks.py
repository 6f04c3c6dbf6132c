"""What guests write: blocks that say whose they are, in the shapes that are likeliest to fool a start."""

import functools
import hashlib
import struct
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path

BLOCK = 4096
SECTOR = 512
CASTAGNOLI = 0x82F63B78

# Makes a block that begins with these 16 bytes.
Shape = Callable[[bytes], bytes]


@functools.cache
def crc_of_byte(value: int) -> int:
    for _ in range(8):
        value = (value >> 1) ^ (CASTAGNOLI if value & 1 else 0)
    return value


def noise(head: bytes) -> bytes:
    return (head + hashlib.shake_128(head).digest(48)) * (BLOCK // 64)


def twin(head: bytes) -> bytes:
    """Zeros, but for the head and what cancels its CRC-32C. So the sectors of such blocks all pass for each other."""
    crc = 0
    for byte in head:
        crc = (crc >> 8) ^ crc_of_byte((crc ^ byte) & 0xFF)
    return (head + struct.pack("<I", crc)).ljust(SECTOR, b"\0") * (BLOCK // SECTOR)


def frames_of(data_directory: Path) -> Shape:
    """Copies of what a keeper has in its files now, with their salts. The second sector has a header."""
    first_pages = []
    for segment in data_directory.glob("wal-*"):
        with segment.open("rb") as file:
            first_pages.append(file.read(BLOCK))
    # A header begins with the salt that its sector ends in.
    frames = max(first_pages, key=lambda page: page[:8] == page[SECTOR - 8 : SECTOR])
    return lambda head: (head.ljust(SECTOR, b"\0") + frames)[:BLOCK]


def content(disk: str, block: int, version: int, shapes: Sequence[Shape] = (noise,)) -> bytes:
    """Version 0 is zeros."""
    head = struct.pack(">IIQ", zlib.crc32(disk.encode()), block, version)
    return shapes[version % len(shapes)](head) if version else bytes(BLOCK)


def version_of(disk: str, block: int, data: bytes, shapes: Sequence[Shape]) -> int | str:
    version: int = struct.unpack_from(">Q", data, 8)[0]
    return version if data == content(disk, block, version, shapes) else f"garbage ({data[:24].hex()})"
