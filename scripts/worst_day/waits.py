"""Histograms that are small enough to collect from hundreds of machines."""

import math
from collections import Counter
from collections.abc import Iterable

# So a percentile is within 2.2% of the truth.
BUCKETS_PER_DOUBLING = 16
Waits = Counter[int]


def bucketed(counts_by_microseconds: Iterable[tuple[float, int]]) -> Waits:
    waits: Waits = Counter()
    for wait, count in counts_by_microseconds:
        waits[round(BUCKETS_PER_DOUBLING * math.log2(max(1, wait)))] += count
    return waits


def packed(waits: Waits) -> list[int]:
    """The first bucket, and the counts from there on."""
    return [min(waits), *(waits[bucket] for bucket in range(min(waits), max(waits) + 1))] if waits else []


def added(all_packed: Iterable[list[int]]) -> Waits:
    waits: Waits = Counter()
    for one in filter(None, all_packed):
        waits.update({bucket: count for bucket, count in enumerate(one[1:], one[0]) if count})
    return waits


def milliseconds(waits: Waits, share: float) -> float:
    left = share * waits.total()
    for bucket in sorted(waits):
        left -= waits[bucket]
        if left <= 0:
            return math.pow(2, bucket / BUCKETS_PER_DOUBLING) / 1000
    return math.nan
