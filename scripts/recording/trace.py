"""Turns the kernel's log of requests into the format that crates/testing/bench/traces/README.md defines, and back."""

import re
from collections import Counter, namedtuple

MAGIC = b"kelpie trace 1\n"
READ, WRITE, FUA_WRITE, FLUSH, TRIM = range(5)
Request = namedtuple("Request", "at_us operation sector sectors")

ISSUE = re.compile(r" (\d+)\.(\d{6}): block_rq_issue: \d+,\d+ (\w+) \d+ \(.*?\) (\d+) \+ (\d+) ")


def operation_of(letters):
    """The kernel writes F before the operation for a flush, and after it for FUA. None is for no I/O at all."""
    if letters.startswith("F"):
        return FLUSH
    if letters.startswith("W"):
        return FUA_WRITE if "F" in letters else WRITE
    return {"R": READ, "D": TRIM}.get(letters[0])


def parse(log, first_sector):
    """`first_sector` is where on the disk the device in the log begins."""
    kept, written = re.search(r"entries-written: (\d+)/(\d+)", log).groups()
    issues = ISSUE.findall(log)
    if not int(kept) == int(written) == len(issues):
        raise ValueError(f"the kernel logged {written} requests and kept {kept}, and {len(issues)} were understood")
    start_us = int(issues[0][0] + issues[0][1])
    for seconds, micros, letters, sector, sectors in issues:
        operation = operation_of(letters)
        if operation == FLUSH or (operation is not None and int(sectors)):
            yield Request(int(seconds + micros) - start_us, operation, first_sector + int(sector), int(sectors))


def encode(requests):
    out, last_us, last_end = bytearray(MAGIC), 0, 0

    def put(number):
        while number >= 0x80:
            out.append(number & 0x7F | 0x80)
            number >>= 7
        out.append(number)

    for at_us, operation, sector, sectors in requests:
        put((at_us - last_us) << 3 | operation)
        last_us = at_us
        if operation != FLUSH:
            jump = sector - last_end
            put(2 * jump if jump >= 0 else -2 * jump - 1)
            put(sectors)
            last_end = sector + sectors
    return bytes(out)


def decode(data):
    def numbers():
        number = shift = 0
        for byte in data.removeprefix(MAGIC):
            number |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                yield number
                number = shift = 0

    at_us, last_end, rest = 0, 0, numbers()
    for head in rest:
        at_us += head >> 3
        if head & 7 == FLUSH:
            yield Request(at_us, FLUSH, 0, 0)
        else:
            jump, sectors = next(rest), next(rest)
            sector = last_end + (-(jump + 1) // 2 if jump % 2 else jump // 2)
            last_end = sector + sectors
            yield Request(at_us, head & 7, sector, sectors)


def describe(requests):
    """A line of a Markdown table, under HEADINGS."""
    seconds = requests[-1].at_us / 1e6
    ios = [request for request in requests if request.operation in (READ, WRITE, FUA_WRITE)]

    def rate(*operations):
        return f"{sum(request.operation in operations for request in requests) / seconds:.1f}"

    def peak(window_us):
        counts = Counter(request.at_us // window_us for request in ios)
        return f"{max(counts.values()) * 1e6 / window_us:,.0f}"

    mb = f"{sum(request.sectors for request in ios) * 512 / 1e6 / seconds:.2f}"
    rates = [rate(READ), rate(WRITE, FUA_WRITE), rate(FLUSH), rate(FUA_WRITE), rate(TRIM)]
    return " | ".join([*rates, mb, *map(peak, (10_000, 100_000, 1_000_000))])


HEADINGS = ["Reads", "Writes", "Flushes", "FUA", "Trims", "MB", "Peak I/Os: 10 ms", "100 ms", "1 s"]
