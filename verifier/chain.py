"""What a host signs and seals: docs/formats/records.md."""

from collections import namedtuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from later import CAUSES_OF, Later, Origin, read_later
from notation import H, L, MAC, SERVERS, Reader, Refused, require, signed, sized, u8, u16, u32, u64, whole, wrap
from trust import Enrollment, read_receipts

LEVELS = 7
TURN, STOP = 1, 2
KEY_MARKER = b"key commitment\x00\x01"

Seat = namedtuple("Seat", "encapsulation wrapped commitment")


class Checkpoint:
    def __init__(self, r):
        start = r.at
        self.enrollment, self.cluster_version = Enrollment(r), r.uint(4)
        self.receipt_version = max(self.cluster_version, self.enrollment.needed_version)
        self.epoch, self.time, self.first_seq = r.uint(4, 1, 2**28 - 1), r.time(), r.uint(8, 1, 2**62)
        self.prev_checkpoint, self.prev_batch = r.take(32), r.take(32)
        self.header_key, self.commitment = r.take(32), r.take(32)
        self.seats = [Seat(r.take(32), r.take(48), r.take(32)) for _ in range(SERVERS)]
        body = r.since(start)
        self.path, self.signature = [(r.take(32), r.take(64)) for _ in range(LEVELS)], r.take(64)
        mark = b"" if r.done() else u8(r.uint(1, 1, 1))
        self.marked: bool = bool(mark)
        self.hash = H(L("checkpoint") + body + mark)

    def verify(self, cluster):
        require(self.enrollment.verifies(cluster), "an enrollment is not this authority's", "enrollment")
        require(self.marked or not self.enrollment.registrar, "a registrar's life is not marked", "checkpoint-signature")
        parent = root = self.enrollment.root
        for level, (key, certificate) in enumerate(self.path):
            position = self.epoch >> 4 * (LEVELS - 1 - level)
            require(signed(parent, certificate, L("node") + root + u8(level) + u32(position) + key),
                    "a checkpoint's key is not the host's", "checkpoint-signature")
            parent = key
        require(signed(parent, self.signature, self.hash), "a checkpoint is not signed", "checkpoint-signature")

    def context(self, use):
        e = self.enrollment
        return L(use) + e.cluster_id + sized(e.host) + u32(e.life) + u32(self.epoch)

    def commits_to(self, secret):
        return H(self.context("secret") + secret) == self.commitment


class Header:
    """A signed header."""

    def __init__(self, r):
        start = r.at
        self.checkpoint, self.index, self.first_seq = r.take(32), r.uint(4, 1, 8192), r.uint(8, 1, 2**62)
        self.count, self.min_time, self.max_time = r.uint(4), r.time(), r.time()
        front = r.since(start)
        self.size, flags, self.unsaved = r.uint(4, 256, 2**21), r.uint(1, high=4 + STOP), r.uint(2, high=self.index)
        self.stamp, self.prev, self.root = r.take(8), r.take(32), r.take(32)
        self.end = flags % 4
        self.ends_run: bool = flags == STOP  # a troubled stop may be that for a freeze
        require(self.end <= STOP, "a header has an unknown end")
        self.fingerprint, self.signature = H(L("header") + r.since(start)), r.take(64)
        require(self.size % 256 == 0 and self.count <= self.size // 18, "a header has a bad size or count")
        require(self.min_time <= self.max_time, "a header's times are out of order")
        self.next_seq = self.first_seq + self.count
        self.bound = front + u8(flags) + u16(self.unsaved)
        self.unstamped = front + u32(self.size) + u8(flags) + u16(self.unsaved) + bytes(8) + self.prev + self.root

    @property
    def name(self) -> bytes:
        return H(self.fingerprint + self.signature)

    def receipt_hash(self, checkpoint: Checkpoint) -> bytes:
        """What a receipt for the batch is for (R11)."""
        return self.name if checkpoint.marked else self.fingerprint

    def fits(self, checkpoint):
        return (self.checkpoint == checkpoint.hash
                and checkpoint.first_seq <= self.first_seq and self.next_seq <= checkpoint.first_seq + 2**20)

    def signed_under(self, checkpoint):
        return self.fits(checkpoint) and signed(checkpoint.header_key, self.signature, self.fingerprint)

    def follows(self, other):
        return (self.checkpoint == other.checkpoint and self.index == other.index + 1
                and self.prev == other.fingerprint and self.first_seq == other.next_seq)

    def twin_of(self, other):
        """Whether the two differ at most in prev and stamp."""
        return (self.bound, self.size, self.root) == (other.bound, other.size, other.root)


class Ratchets:
    """The keys of one epoch."""

    def __init__(self, checkpoint, secret):
        require(checkpoint.commits_to(secret), "an epoch's secret does not match its commitment", "secret")
        keys = HKDF(SHA256(), 64, checkpoint.context("epoch"), b"shardwitness/2 ratchets").derive(secret)
        self.first_seq, self.entries, self.batches = checkpoint.first_seq, [keys[:32]], [keys[32:]]

    @staticmethod
    def step(chain, prefix, n):
        while len(chain) <= n:
            chain.append(H(prefix + chain[-1]))
        return chain[n]

    def entry_key(self, seq):
        return self.step(self.entries, b"\x10", seq - self.first_seq)

    def batch_key(self, index):
        return H(b"\x12" + self.step(self.batches, b"\x11", index - 1))

    def stamp(self, index, unstamped):
        return MAC(H(b"\x18" + self.step(self.batches, b"\x11", index - 1)), unstamped)[:8]


Entry = namedtuple("Entry", "seq time data valid origin", defaults=[Origin()])


class Notes:
    def __init__(self):
        self.refused, self.receipts, self.close_tag = 0, [], None
        self.sources, self.later = [], Later()


SourceNote = namedtuple("SourceNote", "trouble count source cause", defaults=[None])
TROUBLES = ("cut", "lost", "unreadable", "dropped", "slowed")


def read_source_note(r):
    trouble, count, name = r.uint(1, 1, len(TROUBLES)), r.uint(8), r.bytes()
    require(len(name) <= 200 and all(0x20 <= byte <= 0x7e for byte in name), "an input's name is not short, printable ASCII")
    return SourceNote(TROUBLES[trouble - 1], count, name.decode())


def read_notes(r, count):
    notes = Notes()
    while not r.done() and (kind := r.uint(1, high=4)):
        body = r.bytes()
        if kind == 1:
            notes.refused = whole(lambda r: r.uint(8), body)
        elif kind == 2:
            notes.receipts.append(whole(lambda r: (r.uint(4), r.take(32), read_receipts(r))[1:], body))
            require(len(notes.receipts) <= 16, "too many notes")
        elif kind == 3:
            notes.close_tag = whole(lambda r: r.take(16), body)
        else:
            notes.sources.append(whole(read_source_note, body))
            require(len(notes.sources) <= 16, "too many notes")
    notes.later = read_later(r, count, notes.refused, len(notes.sources))
    for i, cause in enumerate(notes.later.causes):
        if cause in CAUSES_OF.get(notes.sources[i].trouble, ()):
            notes.sources[i] = notes.sources[i]._replace(cause=cause)
    return notes


def key_commitment(ciphertext: bytes) -> bytes | None:
    """The hash of the only key that may open a ciphertext, if it has one."""
    return ciphertext[-48:-16] if ciphertext[-64:-48] == KEY_MARKER else None


def decrypt(key: bytes, header: Header, ciphertext: bytes) -> bytes:
    require(key_commitment(ciphertext) in (None, H(b"\x19" + key)), "a batch commits to another key", "decrypt")
    try:
        return AESGCM(key).decrypt(ciphertext[:12], ciphertext[12:], header.bound)
    except InvalidTag:
        raise Refused("decrypt", "a batch does not decrypt") from None


def read_entry(r: Reader, time_before: int) -> tuple[int, bytes, bytes]:
    """Returns an entry's time, data and tag."""
    length, time = r.uvar(2**20), wrap(time_before + r.svar())
    return time, r.take(length), r.take(16)


class Contents:
    """A decrypted batch: its entries, valid or not, its notes, and its proven close."""

    def __init__(self, checkpoint, ratchets, header, ciphertext):
        r, time = Reader(decrypt(ratchets.batch_key(header.index), header, ciphertext)), checkpoint.time
        self.entries, self.notes = [], Notes()
        try:
            for seq in range(header.first_seq, header.next_seq):
                time, data, tag = read_entry(r, time)
                sealed = tag == MAC(ratchets.entry_key(seq), b"\x01" + u64(seq) + u64(time) + data)
                self.entries.append(Entry(seq, time, data, sealed and header.min_time <= time <= header.max_time))
            self.notes = read_notes(r, header.count)
            for i, origin in enumerate(self.notes.later.origins):
                self.entries[i] = self.entries[i]._replace(origin=origin)
        except Refused:
            # The entries before a malformed one stand. The rest are not valid, and there are no notes.
            unread = range(header.first_seq + len(self.entries), header.next_seq)
            self.entries += [Entry(seq, None, None, False) for seq in unread]
        self.sound = all(entry.valid for entry in self.entries)
        tag = MAC(ratchets.entry_key(header.next_seq), b"\x02" + u64(header.next_seq) + u8(header.end))
        self.close = header.end if self.notes.close_tag == tag else 0
