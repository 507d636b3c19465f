"""The notation and building blocks of docs/formats/README.md."""

import hashlib
import hmac
import re

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

SERVERS, QUORUM, THRESHOLD = 10, 7, 4
ZEROS = bytes(32)
NAME = rb"[A-Za-z0-9][A-Za-z0-9._-]{0,252}"
PATTERN = rb"[A-Za-z0-9*][A-Za-z0-9._*-]{0,252}"


class Refused(Exception):
    """The input failed a check. `step` is the name that the test vectors give to it."""

    def __init__(self, step, why):
        super().__init__(why)
        self.step = step


def require(holds, why, step="malformed"):
    if not holds:
        raise Refused(step, why)


def wrap(n):
    """Times are added as 64-bit two's complement numbers."""
    return (n + 2**63) % 2**64 - 2**63


class Reader:
    """Takes fields off the front of some bytes, and refuses what is short or out of bounds."""

    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, n):
        require(n <= len(self.data) - self.at, "a field runs past the end")
        self.at += n
        return self.data[self.at - n:self.at]

    def since(self, start):
        return self.data[start:self.at]

    def done(self):
        return self.at == len(self.data)

    def uint(self, size, low=0, high=2**64):
        n = int.from_bytes(self.take(size), "big")
        require(low <= n <= high, f"{n} is not from {low} to {high}")
        return n

    def time(self):
        return wrap(self.uint(8))

    def date(self):
        return self.uint(8, high=2**37 - 1)

    def range(self):
        return self.uint(4), self.uint(4)

    def uvar(self, high=2**64 - 1):
        n = 0
        for shift in range(0, 70, 7):
            byte = self.take(1)[0]
            n |= (byte & 0x7F) << shift
            if byte < 0x80:
                require(byte or not shift, "a uvar is not minimal")
                require(n <= high, f"{n} is above {high}")
                return n
        raise Refused("malformed", "a uvar is too long")

    def svar(self):
        n = self.uvar()
        return -(n + 1) // 2 if n % 2 else n // 2

    def bytes(self, high=2**64 - 1):
        return self.take(self.uvar(high))

    def name(self, shape=NAME):
        text = self.bytes()
        require(re.fullmatch(shape, text), "a bad name")
        return text

    def list(self, item, high):
        return [item(self) for _ in range(self.uvar(high))]


def whole(parse, data):
    """Parses all of data as one thing."""
    reader = Reader(data)
    thing = parse(reader)
    require(reader.done(), "bytes are left over")
    return thing


def u8(n):
    return bytes([n])


def u16(n):
    return n.to_bytes(2, "big")


def u32(n):
    return n.to_bytes(4, "big")


def u64(n):
    """Also writes an i64."""
    return (n % 2**64).to_bytes(8, "big")


def uvar(n):
    return u8(n) if n < 0x80 else u8(n & 0x7F | 0x80) + uvar(n >> 7)


def sized(data):
    return uvar(len(data)) + data


def listed(items):
    return uvar(len(items)) + b"".join(items)


def L(use):
    return b"shardwitness/2 " + use.encode() + b"\0"


def H(data):
    return hashlib.sha256(data).digest()


def MAC(key, data):
    return hmac.digest(key, data, "sha256")[:16]


def signed(key, signature, message):
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def node(left, right):
    return H(b"\x01" + left + right)


def climb(size, index, leaf, path):
    """Returns the root that a path leads to, or None if it does not fit the tree."""
    if index >= size:
        return None
    path = list(path)
    while size > 1:
        if index ^ 1 < size:
            if not path:
                return None
            sibling = path.pop(0)
            leaf = node(sibling, leaf) if index % 2 else node(leaf, sibling)
        index, size = index // 2, (size + 1) // 2
    return None if path else leaf


def gf_multiply(a, b):
    product = 0
    while b:
        if b & 1:
            product ^= a
        a, b = a << 1 ^ (0x11D if a & 0x80 else 0), b >> 1
    return product


# TIMES[a] is a table for bytes.translate that multiplies each byte by a.
TIMES = [bytes(gf_multiply(a, b) for b in range(256)) for a in range(256)]

# Row r says how share r is made from the four quarters of a ciphertext.
CODE = [[int(r == c) if r < 4 else TIMES[r ^ c].index(1) for c in range(4)] for r in range(SERVERS)]


def combine(row, parts):
    """The sum of row[i] * parts[i] in GF(256), byte by byte."""
    total = 0
    for factor, part in zip(row, parts):
        total ^= int.from_bytes(part.translate(TIMES[factor]), "big")
    return total.to_bytes(len(parts[0]), "big")


def ten_shares(ciphertext):
    n = len(ciphertext) // 4
    quarters = [ciphertext[i * n:(i + 1) * n] for i in range(4)]
    return [combine(row, quarters) for row in CODE]


def share_root(ciphertext):
    nodes = {}
    for server, share in enumerate(ten_shares(ciphertext)):
        nodes[10 + (server + 3 * (len(ciphertext) // 256)) % 10] = H(b"\x00" + share)
    for n in range(9, 0, -1):
        nodes[n] = node(nodes[2 * n], nodes[2 * n + 1])
    return nodes[1]
