"""Reads an exhibit, and makes every check that can refuse it: docs/formats/exhibits.md."""

from __future__ import annotations

from typing import NamedTuple

from chain import Checkpoint, Entry, Header, decrypt, key_commitment, read_entry, read_notes
from later import read_text
from notation import H, L, QUORUM, SERVERS, THRESHOLD, Reader, Refused, climb, require, share_root, signed, u8, whole
from trust import Cluster, Grant, Retirement, read_receipts, rising, witnessed_time

MAGIC = b"shardwitness/2 exhibit\n"
MAX_SIZE, MAX_ENTRIES = 2**28, 2**20
HEADER_SIZE = 143
HELD_NOW = 2
CLOCK_ERROR = 120_000_000


class Word:
    """What a server has signed about one epoch: docs/formats/servers.md."""

    def __init__(self, r: Reader) -> None:
        start = r.at
        self.server: int = r.uint(1, high=SERVERS - 1)
        self.time: int = r.time()
        self.kind: int = r.uint(1, high=HELD_NOW)
        self.checkpoint: bytes = r.take(32)
        self.ranges: list[tuple[int, int]] = r.list(Reader.range, 64)
        ends = [-1] + [last for _, last in self.ranges]
        require(all(end < first <= last <= 8192 for end, (first, last) in zip(ends, self.ranges)), "a word's ranges are out of order")
        self.nonce: bytes = r.take(16) if self.kind == HELD_NOW else b""
        self.digests: list[bytes] = [r.take(32) for _ in self.ranges] if self.kind == HELD_NOW else []
        self.body: bytes = r.since(start)
        self.size: int = r.uint(1, high=64)
        self.leaf: int = r.uint(1, high=63)
        self.path: list[bytes] = r.list(lambda r: r.take(32), 6)
        self.signature: bytes = r.take(64)

    def verifies(self, cluster: Cluster) -> bool:
        """Whether it is signed with its server's newest key."""
        root = climb(self.size, self.leaf, H(L("word") + self.body), self.path)
        key = cluster.servers[self.server].generations[-1].sign
        return root is not None and signed(key, self.signature, L("words") + cluster.id + u8(self.size) + root)

    def is_for(self, header: Header) -> bool:
        digest = H(L("marks") + header.fingerprint + header.name[:8])
        return (self.kind == HELD_NOW and self.nonce == bytes(16) and self.checkpoint == header.checkpoint
                and self.ranges == [(header.index, header.index)] and self.digests == [digest])


class Batch(Header):
    def __init__(self, r: Reader) -> None:
        super().__init__(r)
        self.ciphertext: bytes = r.take(self.size)
        self.key: bytes = r.take(32)
        self.words = [Word(r) for _ in range(QUORUM)]
        self.chosen: list[int] = r.list(lambda r: r.uvar(self.count - 1), self.count)
        require(self.chosen and rising(self.chosen), "a batch has no chosen entries, or they are out of order")

    def open(self, cluster: Cluster, checkpoint: Checkpoint) -> list[Entry]:
        require(self.signed_under(checkpoint), "the host has not signed a batch", "header-signature")
        holders = {word.server for word in self.words if word.is_for(self) and word.verifies(cluster)}
        require(len(holders) == QUORUM, "a batch lacks the word of seven servers", "words")
        require(share_root(self.ciphertext) == self.root, "a ciphertext is not the one that the host signed", "root")
        r, time = Reader(decrypt(self.key, self, self.ciphertext)), checkpoint.time
        entries: list[Entry] = []
        try:
            for seq in range(self.first_seq, self.next_seq):
                time, data, _ = read_entry(r, time)  # only the epoch's secret could check its tag
                require(self.min_time <= time <= self.max_time, "its time is not one that its header covers")
                entries.append(Entry(seq, time, data, True))
        except Refused as error:
            raise Refused("entry", f"an entry cannot be read: {error}") from None
        try:
            origins = read_notes(r, self.count).later.origins
        except Refused:
            origins = []
        return [entry._replace(origin=origin) for entry, origin in zip(entries, origins)] or entries


def when_four_had_signed(times: list[int]) -> int | None:
    return sorted(times)[THRESHOLD - 1] if len(times) >= THRESHOLD else None


class Sequel:
    """The headers after an epoch's first exhibited batch, and the checkpoint that follows them."""

    def __init__(self, r: Reader) -> None:
        self.headers: list[Header] = r.list(lambda r: whole(Header, r.take(HEADER_SIZE) + bytes(64)), 8192)  # they have no signatures
        self.checkpoint: Checkpoint = whole(Checkpoint, r.bytes(3072))
        self.receipts = read_receipts(r)

    def check(self, cluster: Cluster, batches: list[Batch]) -> None:
        c = self.checkpoint
        fingerprints = [header.fingerprint for header in [batches[0], *self.headers]]
        is_linked = fingerprints == [header.prev for header in self.headers] + [c.prev_batch]
        unmet = iter(fingerprints)  # each search goes on where the last has ended
        require(is_linked and all(batch.fingerprint in unmet for batch in batches), "a sequel does not descend from its batches", "sequel")
        c.verify(cluster)
        require(witnessed_time(cluster, c.receipt_version, c.hash, self.receipts) is not None, "a sequel's receipts do not save it", "not-saved")

    def existed_by(self, newest: Cluster) -> int | None:
        """When four servers had signed for the checkpoint, under their present keys."""
        times: dict[int, int] = {}
        for receipt in self.receipts:
            if receipt.covers(newest, newest.version, self.checkpoint.hash):
                times.setdefault(receipt.server, receipt.time)
        return when_four_had_signed(list(times.values()))


class Line(NamedTuple):
    host: str
    life: int
    entry: Entry
    witnessed: int | None
    is_chosen: bool
    existed_by: int | None


class Epoch:
    def __init__(self, r: Reader) -> None:
        self.checkpoint: Checkpoint = whole(Checkpoint, r.bytes(3072))
        self.receipts = read_receipts(r)
        self.batches: list[Batch] = r.list(Batch, 8192)
        self.sequel: Sequel | None = None
        self.stream: tuple[bytes, int] = (self.checkpoint.enrollment.host, self.checkpoint.enrollment.life)
        require(self.batches, "an epoch has no batch")

    def open(self, cluster: Cluster, newest: Cluster, grant: Grant) -> list[Line]:
        c, (host, life) = self.checkpoint, self.stream
        require(grant.covers(host), "the grant does not cover a host", "grant")
        c.verify(cluster)
        require(c.marked, "an epoch is from before the switch to agreement", "unmarked")
        witnessed = witnessed_time(cluster, c.receipt_version, c.hash, self.receipts)
        require(witnessed is not None or not self.receipts, "an epoch's receipts do not save it", "not-saved")
        by_sequel = None
        if self.sequel:
            self.sequel.check(cluster, self.batches)
            by_sequel = self.sequel.existed_by(newest)
        lines: list[Line] = []
        for batch in self.batches:
            chosen = set(batch.chosen)
            by_words = when_four_had_signed([word.time for word in batch.words if word.verifies(newest)])
            existed_by = min((time for time in (by_sequel, by_words) if time is not None), default=None)
            lines += [Line(host.decode(), life, entry, witnessed, place in chosen, existed_by) for place, entry in enumerate(batch.open(cluster, c))]
        return lines

    def date_is_in_doubt(self, cluster: Cluster, newest: Cluster) -> bool:
        """Whether it has a witnessed time that fewer than four servers bear out under their present keys."""
        c = self.checkpoint
        witnessed = witnessed_time(cluster, c.receipt_version, c.hash, self.receipts)
        if witnessed is None:
            return False
        near = {r.server for r in self.receipts if abs(r.time - witnessed) <= CLOCK_ERROR and r.covers(newest, newest.version, c.hash)}
        return len(near) < THRESHOLD

    def is_revoked(self, newest: Cluster) -> bool:
        is_purged = any((order.host, order.life) == self.stream for order in newest.purges)
        return is_purged or newest.revoked_since(*self.stream, self.checkpoint.enrollment) is not None


class Exhibit:
    """An exhibit of which everything has passed."""

    def __init__(self, file: bytes, trusted: Cluster) -> None:
        require(file.startswith(MAGIC) and len(MAGIC) + 64 <= len(file) <= MAX_SIZE, "the exhibit is too short or too long")
        body, signature = file[len(MAGIC):-64], file[-64:]
        r = Reader(body)
        cluster_file: bytes = r.bytes()
        self.grant: Grant = whole(Grant, r.bytes())
        self.case, self.program = read_text(r, 1024), read_text(r, 1024)
        self.made: int = r.time()
        self.epochs: list[Epoch] = r.list(Epoch, MAX_ENTRIES)
        orders: list[Retirement] = []
        if not r.done():
            orders = r.list(Retirement, len(self.epochs))
            if not orders or not r.done():
                self.read_sequels(r)
        require(self.epochs and r.done(), "the exhibit is empty, or bytes are left over")
        self.check_order()

        self.cluster = Cluster(cluster_file, trusted)
        require(self.grant.verifies(self.cluster) and self.grant.entries, "the grant is not this authority's, or is only for watching", "grant")
        require(signed(self.grant.link, signature, L("exhibit") + H(body)), "the exhibit is not signed by its investigator", "signature")
        require(all(not order.registrar and order.verifies(self.cluster) for order in orders),
                "the authority has not signed an order to end a life", "stop")
        newest = self.cluster if self.cluster.includes(trusted.digest) else trusted
        self.lines = [line for epoch in self.epochs for line in epoch.open(self.cluster, newest, self.grant)]
        self.sha256: bytes = H(file)
        self.uncommitted: int = sum(len(b.chosen) for epoch in self.epochs for b in epoch.batches if key_commitment(b.ciphertext) is None)

        stopped = {(order.host, order.life) for order in orders if not order.epoch}
        revoked = sorted({epoch.stream for epoch in self.epochs if epoch.is_revoked(newest) or epoch.stream in stopped})
        self.revoked_lives = [f"{host.decode()}/{life}" for host, life in revoked]
        retired = {(order.host, order.life) for order in orders} & {epoch.stream for epoch in self.epochs} - set(revoked)
        self.retired_lives = [f"{host.decode()}/{life}" for host, life in sorted(retired)]
        in_doubt = [epoch for epoch in self.epochs if epoch.date_is_in_doubt(self.cluster, newest)]
        self.dates_in_doubt = sum(len(batch.chosen) for epoch in in_doubt for batch in epoch.batches)

    def read_sequels(self, r: Reader) -> None:
        for epoch in self.epochs:
            if r.uint(1, high=1):
                epoch.sequel = Sequel(r)
        require(any(epoch.sequel for epoch in self.epochs), "the exhibit has a place for sequels, and none")

    def registered_lives(self, trusted: Cluster) -> list[dict]:
        """R49: the lives that are their hosts' only by a registrar's word."""
        newest = self.cluster if self.cluster.includes(trusted.digest) else trusted
        lives = []
        for e in {epoch.stream: epoch.checkpoint.enrollment for epoch in self.epochs}.values():
            if signer := e.registrar and self.cluster.signing_registrar(e.registrar, e.host, e.signature, L("enrollment") + e.body):
                is_revoked = signer.key in newest.revoked or signer.name in newest.revoked_holders
                lives.append({"life": f"{e.host.decode()}/{e.life}", "registrar": signer.name.decode(), "registrar_revoked": is_revoked})
        return lives

    def check_order(self) -> None:
        spans = [(epoch.stream, batch.first_seq, batch.next_seq) for epoch in self.epochs for batch in epoch.batches]
        in_order = all((stream, end) <= (later, first) for (stream, _, end), (later, first, _) in zip(spans, spans[1:]))
        require(in_order, "batches are out of order, or share a number")
        require(sum(end - first for _, first, end in spans) <= MAX_ENTRIES, "the exhibit opens too many entries")

    def rekeyed_since(self, trusted: Cluster) -> list[int]:
        """The servers whose words are under a key that the trusted file has retired."""
        if self.cluster.includes(trusted.digest):
            return []
        holders = {word.server for epoch in self.epochs for batch in epoch.batches for word in batch.words}
        return sorted(i for i in holders if self.cluster.servers[i].generations[-1].sign != trusted.servers[i].generations[-1].sign)
