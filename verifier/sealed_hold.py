"""What the servers get of a quiet hold (R33): docs/formats/disk.md."""

from notation import H, L, Reader, require, signed, u64
from trust import Cluster, Cut


def read_date(r: Reader) -> int:
    date = r.date()
    require(date, "a sealed hold lacks a date")
    return date


class SealedHold:
    """A verdict needs only to know that the authority has placed one, and which cuts it contests."""

    def __init__(self, r: Reader) -> None:
        start = r.at
        r.take(16)
        read_date(r)
        self.is_released: bool = bool(r.uint(1, high=1))
        require(len(r.bytes()) <= 2**14, "the terms of a sealed hold are too long")
        self.cuts_up_to: int = read_date(r) if r.uint(1, high=1) else 0
        orders = r.list(lambda r: r.take(32), 2**16)
        self.passed: list[bytes] | None = orders[orders.index(bytes(32)) + 1:] if bytes(32) in orders else None
        r.list(lambda r: r.take(8), 2**16)
        self.body: bytes = r.since(start)
        self.signature: bytes = r.take(64)

    def verifies(self, cluster: Cluster) -> bool:
        return signed(cluster.authority, self.signature, L("sealed hold") + cluster.id + self.body)

    def contests(self, cut: Cut) -> bool:
        is_stopped = self.passed is not None and H(L("passed cuts") + u64(cut.date) + cut.cluster_file) not in self.passed
        return cut.date <= self.cuts_up_to or is_stopped
