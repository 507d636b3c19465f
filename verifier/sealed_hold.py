"""What the servers get of a quiet hold (R33): docs/formats/disk.md."""

from notation import L, Reader, require, signed
from trust import Cluster


def read_date(r: Reader) -> None:
    require(r.date(), "a sealed hold lacks a date")


class SealedHold:
    """A verdict needs only to know that the authority has placed one."""

    def __init__(self, r: Reader) -> None:
        start = r.at
        r.take(16)
        read_date(r)
        self.is_released: bool = bool(r.uint(1, high=1))
        require(len(r.bytes()) <= 2**14, "the terms of a sealed hold are too long")
        if r.uint(1, high=1):
            read_date(r)
        r.list(lambda r: r.take(32), 2**16)
        r.list(lambda r: r.take(8), 2**16)
        self.body: bytes = r.since(start)
        self.signature: bytes = r.take(64)

    def verifies(self, cluster: Cluster) -> bool:
        return signed(cluster.authority, self.signature, L("sealed hold") + cluster.id + self.body)
