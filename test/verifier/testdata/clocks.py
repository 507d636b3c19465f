"""clocks.py FOLDER: writes a cluster file, and bundles of hosts whose stops and crashes a wrong clock has dated (R23, R25).

It prints what each bundle has to give. The bundles of forge.py seldom run on for long enough to reach these rules.
"""

import json
import math
import sys
from pathlib import Path
from types import SimpleNamespace

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from bundle import BRIEF, DOSSIER, END
from chain import STOP, TURN, Checkpoint, Header, Ratchets
from forge import CLUSTER_FILE, DAY, HOST, SECOND, START, Forger, credential, note, public, receipts, sign, signed_records
from notation import H, L, MAC, ZEROS, listed, share_root, sized, u8, u16, u32, u64, whole

MORE = 0
INTACT, DAMAGED, OPEN = 0, 4, 5


def at(seconds):
    return START + round(seconds * SECOND)


class Script(Forger):
    """One life without entries, in which only times and receipts are odd. All times are in seconds."""

    def __init__(self):
        super().__init__("clocks", restraint=math.inf)
        self.orders = SimpleNamespace(random=lambda: 1)  # no retired key, and no twin
        self.tip = SimpleNamespace(checkpoint=ZEROS, prev=ZEROS, seq=1, time=START)
        self.epochs = []

    def tick(self, time):
        return time

    def epoch(self, claimed):
        self.tip.time = at(claimed)
        raw, secret = self.checkpoint(1, len(self.epochs) + 1, self.tip)
        c = whole(Checkpoint, raw)
        self.tip.checkpoint = self.tip.prev = c.hash
        self.epochs.append(SimpleNamespace(checkpoint=c, raw=raw, secret=secret, batches=[]))
        return self

    def seal(self, claimed, end=MORE, seen=None, notes=b"", later=b""):
        """Seals a batch. With seen, it carries receipts of that time for its epoch's checkpoint."""
        epoch = self.epochs[-1]
        c, index = epoch.checkpoint, len(epoch.batches) + 1
        keys, text = Ratchets(c, epoch.secret), notes
        if seen is not None:
            text += note(2, u32(c.epoch) + c.hash + receipts(c.hash, at(seen) - 3))  # the fourth is 3 microseconds later
        if end:
            text += note(3, MAC(keys.entry_key(1), b"\x02" + u64(1) + u8(end)))
        text += later
        text += bytes(-(len(text) + 28) % 256)
        front, flags = c.hash + u32(index) + u64(1) + u32(0) + u64(at(claimed)) * 2, u8(end) + u16(0)
        nonce = self.rng.randbytes(12)
        text = nonce + AESGCM(keys.batch_key(index)).encrypt(nonce, text, front + flags)
        before, after = front + u32(len(text)) + flags, self.tip.prev + share_root(text)
        header = before + keys.stamp(index, before + bytes(8) + after) + after
        header += sign("header", H(L("header") + header))
        self.tip.prev = whole(Header, header).fingerprint
        epoch.batches.append(header + u8(0) + text)
        return self

    def ordinary(self, claimed, end=TURN, ahead=0):
        """Seals an epoch of ten seconds, whose checkpoint the servers see at once."""
        return self.epoch(claimed).seal(claimed + 1, seen=claimed - ahead).seal(claimed + 10, end)

    def add_by_copy(self, claimed: float) -> "Script":
        """Seals a batch that the next checkpoint does not descend from."""
        parent = self.tip.prev
        self.seal(claimed)
        self.tip.prev = parent
        return self

    def window(self, since, until):
        return self.bundle_for(at(since), at(until))

    def whole(self) -> bytes:
        return self.bundle_for(2**63, 2**63 - 1)  # the earliest time and the latest

    def bundle_for(self, since: int, until: int) -> bytes:
        self.heads[1] = len(self.epochs)
        question = ZEROS + sized(HOST) + b"".join(map(u64, [0, 2**64 - 1, since, until]))
        grant = credential("grant", sized(b"halden") + public("investigator") + listed([sized(HOST)]) + u64(1))
        records = [(BRIEF, sized(CLUSTER_FILE) + sized(grant) + question + u32(0) + u64(START + 2 * DAY) + listed([]))]
        records += self.statements(question, {}, [CLUSTER_FILE] * 10)
        for e in self.epochs:
            branch = sized(e.raw) + u8(0) + e.secret + b"\0\0" + listed(e.batches)
            records.append((DOSSIER, u32(1) + u32(e.checkpoint.epoch) + bytes([10, 10]) + bytes(9) + listed([]) * 2 + listed([branch])))
        return signed_records(records + [(END, u8(10))])


def cases():
    """Yields a name, a bundle, its exit code, and the kinds of its findings."""
    fast = Script().ordinary(0).epoch(10).seal(11, seen=10).seal(310, STOP).ordinary(311, STOP)
    yield "a fast clock before a stop", fast.window(50, 200), OPEN, ["open-end"]
    yield "the last end that receipts vouch for", fast.window(50, 90), INTACT, []
    yield "the first end that they do not", fast.window(50, 90.000001), OPEN, ["open-end"]
    yield "an end in the next run", fast.window(50, 315), INTACT, ["stopped"]

    ahead = Script().ordinary(0, ahead=60).epoch(10).seal(11, seen=-50).seal(310, STOP).ordinary(311, STOP, ahead=60)
    yield "a clock that is usually ahead gets as much more", ahead.window(50, 90), INTACT, []
    yield "and no more than that", ahead.window(50, 91), OPEN, ["open-end"]

    outage = Script().ordinary(0)
    for minute in range(5):
        outage.epoch(10 + 60 * minute).seal(70 + 60 * minute, TURN)
    yield "a run that outlasts an outage", outage.ordinary(310, STOP).window(50, 200), INTACT, []

    for name, seen in (("too early", 119), ("late enough", 120)):
        later = Script().ordinary(0).epoch(10).seal(310).seal(311, STOP, seen=seen).ordinary(312, STOP)
        expected = (OPEN, ["open-end"]) if seen < 120 else (INTACT, [])
        yield f"later receipts that are {name}", later.window(50, 200), *expected

    old = Script().ordinary(0, STOP).epoch(11).seal(310, TURN, seen=310).ordinary(310, STOP)
    yield "an old clock after a stop", old.window(100, 200), OPEN, ["open-end", "stopped"]
    yield "a window that begins in that stop", old.window(100, 315), INTACT, ["stopped"]
    yield "a window after that stop", old.window(312, 315), INTACT, []

    first = Script().epoch(0).seal(310, TURN, seen=310).ordinary(310, STOP)
    yield "a host's very first start", first.window(0, 60), INTACT, []
    unheard = Script().epoch(0).seal(310, STOP).ordinary(311, STOP)
    yield "a fast clock before the first receipts", unheard.window(100, 200), OPEN, ["open-end"]

    for name, end, kinds in (("crash", MORE, ["open-end"]), ("stop", STOP, ["open-end", "stopped"])):
        future = Script().ordinary(0, end).epoch(86400).seal(86401, TURN).ordinary(20).ordinary(30).ordinary(40, STOP)
        yield f"a {name} that ends at a future time without receipts", future.window(35, 38), INTACT, []
        true = Script().ordinary(0, end).epoch(600).seal(601, TURN).ordinary(602, STOP)
        yield f"a {name} without receipts that covers the window", true.window(100, 200), OPEN, kinds

    copied = Script().ordinary(0, MORE).add_by_copy(60).ordinary(20).ordinary(30).ordinary(40, STOP)
    yield "a copy's batch does not end a window", copied.window(5, 35), DAMAGED, ["clock", "gap"]
    yield "a window that ends before the next checkpoint", copied.window(2, 15), OPEN, ["clock", "open-end"]
    yield "a window that begins after that checkpoint", copied.window(35, 38), INTACT, []


if __name__ == "__main__":
    folder, expected = Path(sys.argv[1]), []
    (folder / "cluster.json").write_bytes(CLUSTER_FILE)
    for name, bundle, code, kinds in cases():
        path = folder / f"{name}.evidence"
        path.write_bytes(bundle)
        expected.append({"name": name, "bundle": str(path), "exit": code, "kinds": kinds})
    print(json.dumps(expected))
