"""forge.py FOLDER FIRST COUNT: writes a cluster file, and one signed bundle for each of COUNT seeds.

It holds every key there is: the authority's, the host's, the servers' and the investigator's. So it can write what no
honest run leaves, such as forks, twins, bad tags, false cuts and fields out of bounds, in any mixture. A seed fixes
its bundle to the byte.
"""

import functools
import random
import sys
from pathlib import Path
from types import SimpleNamespace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from bundle import BLANK, BRIEF, CUT, DOSSIER, END, FURTHER_FILE, MAGIC, REMAINDER, SIGNED_END, STATEMENT
from chain import Checkpoint, Header, Ratchets
from notation import H, L, MAC, ZEROS, listed, node, share_root, sized, u8, u16, u32, u64, uvar, whole
from trust import Cluster, Cut, spell

SECOND = 1_000_000
DAY = 86400 * SECOND
START = 1_800_000_000 * SECOND
HOST = b"web-1"
TEXTS = [b"", b"plain", b'<a href="x">\\&', b"\r\n\t\x00\x7f", "é\u0085\u2028\u2029\ufffd😀".encode(), b"\xff\xe2\x82 \xed\xa0\x80"]


@functools.cache
def private(name):
    return Ed25519PrivateKey.from_private_bytes(H(repr(name).encode()))


def public(name):
    return private(name).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


@functools.lru_cache(4096)
def sign(name, message):
    return private(name).sign(message)


def enrolled(life, link):
    return sized(HOST) + u32(life) + public(("root", life)) + public(link)


def make_cluster(purges=(), version=3, replaces=(), revocations=(), rekeyed=False, held=None):
    """Server 9 was re-keyed in version 2. A later version has purges, each a life, its TLS key and an epoch."""
    def keys(name, version):
        return {"since_version": version, "sign": public(name).hex(), "unwrap": H(public(name)).hex()}

    servers = [{"address": f"s{i}.invalid:1", "site": "a", "keys": [keys(i, 1)]} for i in range(10)]
    servers[9]["keys"] = [keys("retired", 1), keys(9, 2)]
    if rekeyed:
        servers[8]["keys"].append(keys("fresh", version))
    authority = public("authority")
    file = {"format": "shardwitness/2 cluster", "authority": authority.hex(), "signature": "", "version": 2,
            "name": "forged", "retention_days": 90, "servers": servers}
    if revocations:
        file |= {"version": 3, "revocations": revocations}
    if held:
        file |= {"version": 3, "holds": [{"name": "case", "hosts": held}]}
    if purges:
        orders = [{"host": HOST.decode(), "life": life, "enrollment": H(L("life") + CLUSTER_ID + enrolled(life, link)).hex(),
                   "from_epoch": epoch, "ordered": "2027-02-01T00:00:00Z"} for life, link, epoch in purges]
        file |= {"version": version, "purges": orders}
    if replaces:
        file |= {"version": version, "replaces": sorted({H(earlier)[:8].hex() for earlier in replaces})}
    body = spell(file).split(b"\n", 4)[4]
    return spell(file | {"signature": sign("authority", L("cluster") + authority + H(body)).hex()})


CLUSTER_FILE = make_cluster()
CLUSTER_ID = Cluster(CLUSTER_FILE).id


def credential(use, body):
    return CLUSTER_ID + body + sign("authority", L(use) + CLUSTER_ID + body)


def receipts(digest, time, servers=range(7), retired=False, obeyed=2):
    if retired:
        servers = range(3, 10)
    commits = [(i, u8(i) + u64(time + i) + u32(obeyed) + u32(1) + u8(i) + ZEROS) for i in servers]  # the load and the keys matter only to hosts
    return listed([commit + sign("retired" if retired and i == 9 else i, L("commit") + CLUSTER_ID + commit + digest) + b"\0\0" for i, commit in commits])


def note(kind, body):
    return u8(kind) + sized(body)


def signed_records(records):
    out, link = MAGIC, ZEROS
    for kind, body in records:
        link = H(link + u8(kind) + H(body))
        out += u8(kind) + u32(len(body)) + body + sign("investigator", L("evidence") + link)
    return out


class Forger:
    def __init__(self, seed, restraint=1):
        self.rng = random.Random(seed)
        self.orders = random.Random(f"orders {seed}")  # for what the authority did, and the version that a checkpoint names
        self.cutter = random.Random(f"cuts {seed}")
        self.checkpoints = {}  # by life
        self.branches = random.Random(f"branches {seed}")  # for further cluster files
        self.saves = random.Random(f"saves {seed}")  # for what headers say was saved, and how far servers had got
        self.ender = random.Random(f"ends {seed}")  # for the signed ends, and the epochs that only they show
        self.rereader = random.Random(f"remainders {seed}")
        self.stamper = random.Random(f"stamps {seed}")  # for bad stamps, receipts that are awaited, and leaps in the numbers
        self.doubter = random.Random(f"doubts {seed}")  # for receipts that are not trusted, or may have been purged
        self.unopened, self.signed_ends = {}, []  # each branch as a signed end has it, by hash; and the records
        self.retired = False  # the open epoch names version 1, and a retired key signs for it
        self.malice = self.rng.choice([0.2, 0.5, 1, 1, 2]) / restraint
        self.records, self.last_saved, self.heads, self.times = [], [], {}, [START]

    def odd(self, chance):
        return self.rng.random() < chance * self.malice

    def pick(self, usual, chance, *others):
        return self.rng.choice(others) if self.odd(chance) else usual

    def tick(self, time):
        step = self.pick(SECOND, 0.07, 0, 30 * SECOND, 70 * SECOND, -30 * SECOND, -1000, -1001, -5 * SECOND, 300 * SECOND, 2**58 - time, -2**58 - time, -1 - time)
        self.times.append(time + step)
        return self.times[-1]

    def some_receipts(self, digest, time):
        return receipts(self.pick(digest, 0.05, ZEROS), time + self.pick(0, 0.25, 11 * SECOND, -11 * SECOND, -30 * SECOND, 200 * SECOND, -200 * SECOND, -DAY),
                        self.pick(range(7), 0.1, range(6), range(3), range(3, 10)), self.retired, self.orders.choice([2, 3, 3]))

    def checkpoint(self, life, epoch, tip):
        self.retired = self.orders.random() < 0.15
        secret, root = self.rng.randbytes(32), public(("root", life))
        link = "twin" if self.orders.random() < 0.03 else "link"  # the life's number was given out twice
        context = CLUSTER_ID + sized(HOST) + u32(life) + u32(epoch)
        leap = self.stamper.choice([2**20 - 4, 2**20, 2**21]) if self.stamper.random() < 0.03 * self.malice else 0
        body = (credential("enrollment", enrolled(life, link) + u64(0) + u32(life - 1) + bytes(8) + u32(life))
                + u32(1 if self.retired else 2) + u32(epoch) + u64(self.tick(tip.time)) + u64(max(1, tip.seq + self.pick(0, 0.06, -2, -1, 2)) + leap)
                + self.pick(tip.checkpoint, 0.03, ZEROS) + self.pick(tip.prev, 0.04, tip.checkpoint, ZEROS)
                + public("header") + H(L("secret") + context + secret) + bytes(1120))
        parent, path = ("root", life), b""
        for level in range(7):
            child = (life, level, epoch >> 4 * (6 - level))
            path += public(child) + sign(parent, L("node") + root + u8(level) + u32(child[2]) + public(child))
            parent = child
        mark = self.mark()
        return body + path + sign(parent, H(L("checkpoint") + body + mark)) + mark, secret

    def mark(self):
        return b""

    def next_agreed(self, life, epoch, tip):
        return b""

    def plaintext(self, c, keys, first, times, end):
        text, before = b"", c.time
        for seq, time in enumerate(times, first):
            data, delta = self.rng.choice(TEXTS), time - before
            tag = MAC(keys.entry_key(seq), b"\x01" + u64(seq) + u64(time) + data)
            text += (uvar(self.pick(len(data), 0.01, 5000)) + uvar(2 * delta if delta >= 0 else -2 * delta - 1)
                     + data + self.pick(tag, 0.03, bytes(16)))
            before = time
        after = first + len(times)
        if self.rng.random() < 0.3:
            text += note(2, u32(c.epoch) + c.hash + self.some_receipts(c.hash, c.time))
        if self.odd(0.08):
            text += note(1, u64(self.rng.randrange(3)))
        if self.odd(0.08):
            name = self.pick(b"follow /var/log/auth.log", 0.3, b"", b"x" * 200, b"x" * 201, b"\x1b[2J", b"\xc3\xa9")
            text += note(4, u8(self.rng.randrange(7)) + u64(self.rng.randrange(3)) + sized(name)) * self.pick(1, 0.2, 16, 17)
        if end:
            text += note(3, self.pick(MAC(keys.entry_key(after), b"\x02" + u64(after) + u8(end)), 0.04, bytes(16)))
        text += self.pick(b"", 0.03, note(4, b""), note(5, b""), note(1, b"short"), b"\x00\x07", note(2, bytes(37)))
        return text + bytes(-(len(text) + 28) % 256)

    def batch(self, c, keys, index, tip, end):
        """Returns one batch, with its twin if it has one, and the tip after it."""
        first, time, times = max(c.first_seq, tip.seq + self.pick(0, 0.04, -1, 2)), tip.time, []
        for _ in range(self.rng.randrange(4)):
            times.append(time := self.tick(time))
        low, high = min(times or [time]), max(times or [time])
        front = c.hash + u32(index) + u64(first) + u32(len(times)) + u64(low) + u64(self.pick(high, 0.02, low))
        flags = u8(end + self.pick(0, 0.1, 4)) + u16(self.saves.choice([0, 1, index - 1, index, index]))
        nonce, key = self.rng.randbytes(12), self.pick(keys.batch_key(index), 0.03, ZEROS)
        text = nonce + AESGCM(key).encrypt(nonce, self.plaintext(c, keys, first, times, end), front + flags)
        copies = []
        for prev in [self.pick(tip.prev, 0.03, ZEROS)] + self.pick([], 0.05, [self.rng.randbytes(32)]):
            before, after = front + u32(len(text)) + flags, prev + share_root(text)
            stamp = keys.stamp(index, before + bytes(8) + after) if self.stamper.random() < 0.7 else self.stamper.randbytes(8)
            header = before + stamp + after
            header += self.pick(sign("header", H(L("header") + header)), 0.004, bytes(64))
            copies.append((whole(Header, header), header, text))
        prev = self.rng.choice(copies)[0].fingerprint
        return copies, SimpleNamespace(checkpoint=c.hash, prev=prev, seq=first + len(times), time=time)

    def branch(self, life, epoch, tip, last_end):
        raw, secret = self.checkpoint(life, epoch, tip)
        c = whole(Checkpoint, raw)
        self.checkpoints.setdefault(life, []).append(c)
        keys, lack, batches = Ratchets(c, secret), self.pick(0, 0.06, 1, 2, 3, 4), []
        tips = [SimpleNamespace(checkpoint=c.hash, prev=c.hash, seq=c.first_seq, time=c.time)]
        count = self.pick(self.rng.randint(1, 4), 0.05, 0)
        for index in range(1, count + 1):
            end = self.pick(last_end, 0.15, 0, 1, 2) if index == count else self.pick(0, 0.03, 1, 2)
            made = [self.batch(c, keys, index, self.rng.choice(tips), end) for _ in range(self.pick(1, 0.1, 2, 2, 3))]
            tips = [after for _, after in made]
            for header, signed_header, text in [copy for copies, _ in made for copy in copies]:
                if self.odd(0.06):
                    self.last_saved.append(sized(raw) + signed_header + receipts(header.receipt_hash(c), c.time, retired=self.retired))
                missing = lack or self.pick(0, 0.1, 1, 2, 3, 4)
                if not lack and self.ender.random() < 0.06 * self.malice:
                    missing = 5  # shut
                if not self.odd(0.06):
                    batches.append((index, header.fingerprint, signed_header + u8(missing) + (b"" if missing else text), len(signed_header)))
        borrowed = self.some_receipts(c.hash, c.time) if self.odd(0.1) else b"\0"
        body = sized(raw) + u8(lack) + (b"" if lack else secret) + borrowed + self.successor(life, c, tips[0]) + listed([b[2] for b in sorted(batches)])
        headers = [b[2][:b[3]] + u8(4) for b in sorted(batches)]
        self.unopened[c.hash] = sized(raw) + u8(4) + b"\0\0" + listed(headers[self.ender.randint(0, len(headers)) // 2:])
        return c.hash, body, tips[0]

    def successor(self, life, c, tip):
        """Now and then, a saved checkpoint of the next epoch that starts inside this one. A quarter are awaited heirs, and half of the rest are heirs."""
        if not self.odd(0.08):
            return b"\0"
        inside = SimpleNamespace(**vars(tip) | {"seq": self.rng.randint(c.first_seq, max(c.first_seq, tip.seq))})
        raw, _ = self.checkpoint(life, c.epoch + self.pick(1, 0.05, 2), inside)
        digest = whole(Checkpoint, raw).hash
        return sized(raw) + self.some_receipts(digest, tip.time) + u8(2 if digest[1] % 4 == 0 else digest[0] % 2)

    def revocations(self):
        whom = [{"lives": ["web-1/1"]}, {"lives": ["web-1/2"]}, {"hosts": ["web-1"]}, {"hosts": ["db-1", "web-1"]}]
        orders = [{"id": f"r{i}", "since_version": self.orders.randint(2, 3)} | named
                  for i, named in enumerate(whom) if self.orders.random() < 0.4]
        if len(orders) > 1 and "hosts" in orders[-1]:  # the other ways to name a host
            orders[-1] |= {"through_life": 1} if orders[0]["since_version"] == 2 else {"hosts": ["*"]}
        return orders

    def doubts(self) -> bytes:
        are_awaited = self.stamper.random() < 0.15
        if self.doubter.random() < 0.2:
            return u8(2 + are_awaited) + u64(self.doubter.randint(1, 12))
        return u8(are_awaited)

    def turnout(self):
        return bytes(self.pick((10, 10), 0.06, (7, 7), (10, 6), (6, 6), (0, 0)))

    def lives(self):
        return self.rng.choice([[1], [1], [1], [1, 2], [1, 2], [2], [1, 3]])

    def dies(self, life):
        return False

    def beginning(self):
        return self.rng.choice([START, self.times[-1], self.times[-1] + 30 * SECOND])  # beside the last life, or after it

    def life(self, life):
        began = self.beginning()
        tips, epochs = [SimpleNamespace(checkpoint=ZEROS, prev=ZEROS, seq=1, time=began)], self.rng.randint(1, 4)
        self.heads[life], absent = epochs, self.odd(0.1)
        for epoch in range(1, epochs + 1):
            if epoch < epochs and self.odd(0.03):
                continue  # the next epoch chains to the one before this
            stops = epoch == epochs or self.rng.random() < 0.25
            if epoch == epochs and self.dies(life):
                stops = False  # the life has no sealed end
            branches = sorted(self.branch(life, epoch, self.rng.choice(tips), 2 if stops else 1)
                              for _ in range(self.pick(1, 0.12, 2, 2, 3)))
            tips = [tip for _, _, tip in branches]
            if self.ender.random() < (0.2 if epoch == epochs else 0.03):
                self.signed_ends.append((SIGNED_END, u32(life) + u32(epoch) + bytes(13) + listed([self.unopened[h] for h, _, _ in branches])))
                if self.ender.random() < 0.7:
                    self.heads[life] = self.ender.choice([epochs, max(1, epoch - 1)])
                    continue
            if absent or self.odd(0.1):
                if self.rng.random() < 0.7:
                    body = u32(life) + self.turnout() + u8(self.odd(0.3)) + u64(self.pick(0, 0.2, 3))
                    self.records.append((BLANK, body))
                continue
            forged = self.pick([], 0.15, [u32(1) + u32(1)], [u32(2) + u32(3)], [u32(0) + u32(0), u32(4) + u32(9)])
            rejected = self.pick([], 0.1, [u64(2) + u64(3) + u64(1)], [bytes(16) + u64(2)], [u64(4) + u64(0) + u64(1)])
            saved_before = self.saves.choice([bytes(8), u32(epoch) + u32(self.saves.randint(0, 4)), u32(epoch + 1) + u32(0)])
            self.records.append((DOSSIER, u32(life) + u32(epoch) + self.turnout() + saved_before + self.doubts()
                                 + listed(forged) + listed(rejected) + listed([body for _, body, _ in branches])
                                 + self.next_agreed(life, epoch, tips[0])))

    def question(self):
        numbers = sorted(self.rng.randint(1, 14) for _ in range(2))
        times = sorted(self.rng.choice(self.times) for _ in range(2))
        window = zip(numbers + times, [0, 2**64 - 1, -2**63, 2**63 - 1])
        edges = [edge if self.rng.random() < 0.15 else none for edge, none in window]
        # End some windows where the clock misbehaves: inside a jump, or where it comes back to.
        steps = list(zip(self.times, self.times[1:]))
        ends = [a + 190 * SECOND for a, b in steps if b - a >= 300 * SECOND] + [b for a, b in steps if b < a]
        if ends and self.rng.random() < 0.5:
            edges = [0, 2**64 - 1, -2**63, self.rng.choice(ends)]
        elif self.rng.random() < 0.4:  # or put both edges near any two times
            since, until = (time + self.rng.choice([-1, 0, 1, 20 * SECOND]) for time in times)
            edges = [0, 2**64 - 1, min(since, until), self.rng.choice([until, until, 2**63 - 1])]
        return ZEROS + sized(HOST) + b"".join(map(u64, edges))

    def cut(self, life, own_file):
        """A cut at any checkpoint of a life, or of all of it. A few have a wrong field, or are forged."""
        rng, c = self.cutter, self.cutter.choice(self.checkpoints[life])
        epoch, checkpoint, first_seq = c.epoch, c.hash, c.first_seq
        if rng.random() < 0.2:
            epoch, checkpoint, first_seq = Cut.WHOLE, ZEROS, rng.randint(1, 20)
        elif rng.random() < 0.15:
            epoch, first_seq = epoch + rng.randrange(3), max(1, first_seq + rng.randint(-2, 2))
        date = min(max(1, rng.choice(self.times) // SECOND + rng.choice([0, 0, 1, 600])), 2**37 - 1)
        body = sized(HOST) + u32(life) + ZEROS + u64(date) + u32(epoch) + checkpoint + u64(first_seq) + u8(rng.random() < 0.2)
        body += u8(rng.random() < (0.5 if epoch == Cut.WHOLE else 0.05)) + rng.choice([Cluster(own_file).digest, ZEROS])
        return body + sign("retired" if rng.random() < 0.08 else "authority", L("cut") + CLUSTER_ID + body)

    def statements(self, question, cuts, named):
        claims = {life: (head + self.pick(0, 0.1, -1, 1), self.pick(10, 0.2, 3, 4, 5))
                  for life, head in (self.heads | self.pick({}, 0.05, {4: 1})).items()}
        for i in self.pick(range(10), 0.1, range(7), range(6), range(4), range(0), [*range(10), 0, 1]):
            shown = {life: b"\1" + self.cutter.choice(some) for life, some in cuts.items() if self.cutter.random() < 0.3}
            lives = [u32(life) + shown.get(life, b"\0") + u32(min(1, head)) + u32(head) + uvar(self.saves.choice([0, 1, 2, 3, 4, 4])) + u32(0) + b"\0"
                     for life, (head, servers) in claims.items() if i < servers and not self.odd(0.02)]
            body = (self.pick(question, 0.02, b"\x01" + question[1:]) + u8(i) + H(named[i]) + u64(START)
                    + u8(self.pick(2, 0.12, 0, 1)) + listed(lives))
            yield STATEMENT, body + self.tree_proof(body, self.pick(i, 0.03, "retired"))

    @staticmethod
    def tree_proof(body, signer):
        """Signs a statement alone, or as the second leaf of three. Its own hash decides which."""
        leaf = H(L("statement") + body)
        if leaf[0] % 2:
            size, index, path, root = 1, 0, [], leaf
        else:
            size, index, path = 3, 1, [H(b"first"), H(b"third")]
            root = node(node(path[0], leaf), path[1])
        return uvar(size) + uvar(index) + listed(path) + sign(signer, L("statements") + CLUSTER_ID + u32(size) + root)

    def further_files(self, first):
        """Some cluster files that follow the first, are of another branch, or join two."""
        files = []
        while self.branches.random() < 0.3 and len(files) < 3:
            replaces = [b"lost"] + [file for file in [first] + files if self.branches.random() < 0.5]
            purges = [(life, "link", self.branches.randint(1, 5)) for life in (1, 2, 3) if self.branches.random() < 0.3]
            files.append(make_cluster(purges, self.branches.randint(3, 6), replaces, rekeyed=self.branches.random() < 0.2))
        return files

    def mangle(self, records):
        """Breaks a record, or their order, before they are signed."""
        at = self.rng.randrange(len(records))
        kind, body = records[at]
        place = self.rng.randrange(min(len(body), self.rng.choice([12, 130, 10**6])))
        changed = body[:place] + u8(self.rng.choice([0, 1, 11, 255])) + body[place + 1:]
        records[at:at + 1] = self.rng.choice([[], [(kind, body)] * 2, [(kind, body + b"\0")], [(kind, body[:-1])],
                                              [(kind + 1, body)]] + [[(kind, changed)]] * 8)

    def bundle(self, only_life=0):
        """With only_life, the brief asks for that life alone, and the records of other lives are left out."""
        for life in self.lives():
            self.life(life)
        question = self.question()
        now = self.rng.choice([START + DAY, START + 92 * DAY, self.rng.choice(self.times) + 90 * DAY - 600 * SECOND])
        grant = credential("grant", sized(b"halden") + public("investigator") + listed([sized(b"w*-*")]) + u64(1))
        self.rng.shuffle(self.last_saved)
        purges = [(life, link, self.orders.randint(1, 5)) for life in (1, 2, 3) for link in ("link", "twin") if self.orders.random() < 0.05]
        first = make_cluster(purges, revocations=self.revocations(), held=self.cutter.choice([None] * 3 + ["w*", "db-*"]))
        brief = (sized(first) + sized(grant) + question + u32(only_life) + u64(now)
                 + listed([sized(r) for r in self.last_saved]))
        if self.last_saved and self.doubter.random() < 0.5:
            brief += u8(2)
        elif purges and self.doubter.random() < 0.8:
            brief += u8(3)
        records = [(kind, body) for kind, body in self.signed_ends + self.records if not only_life or body[:4] == u32(only_life)]
        cuts = {life: [self.cut(life, first) for _ in range(self.cutter.randint(1, 2))]
                for life in self.checkpoints if self.cutter.random() < 0.4}
        midway = self.cutter.random() < 0.4  # then no statement has them
        for cut in [cut for some in cuts.values() for cut in some if midway]:
            records.insert(self.cutter.randint(0, len(records)), (CUT, cut))
        further = self.further_files(first)
        named = [first] * 10
        early = [file for file in further if self.branches.random() < 0.5]
        if further and self.branches.random() < 0.7:
            elsewhere = self.branches.choice([3, 4, 10])
            named[:elsewhere] = [further[-1]] * elsewhere
        for statement in self.statements(question, {} if midway else cuts, named):
            records.insert(self.pick(0, 0.05, self.rng.randint(0, len(records))), statement)
        for file in reversed(further):
            records.insert(0 if file in early else self.branches.randint(0, len(records)), (FURTHER_FILE, file))
        records = [(BRIEF, brief), *records, (END, u8(self.pick(10, 0.05, 7, 6)))]
        if self.rng.random() < 0.15:
            self.mangle(records)
        for end in [record for record in records if record[0] == SIGNED_END and self.rereader.random() < 0.4]:
            own = [at for at, (kind, body) in enumerate(records) if kind in (DOSSIER, BLANK) and body[:4] == end[1][:4]]
            if own:  # it comes after the reading of its life instead, or within it
                records.insert(self.rereader.choice([own[-1]] * 3 + own) + 1, end)
                records.remove(end)
        for at in reversed(range(len(records))):  # now and then an epoch comes again, in its place or not
            if records[at][0] == DOSSIER and self.rereader.random() < 0.04:
                records.insert(at + self.rereader.choice([0, 1, 1, 1, 1, 2]), (REMAINDER, records[at][1]))
        return signed_records(records)


class Replacer(Forger):
    """Its first life has no sealed end, and its window begins in the second. Few of the other bundles are like that."""

    def lives(self):
        return [1, 2]

    def dies(self, life):
        return life == 1

    def beginning(self):
        return self.times[-1] + 30 * SECOND

    def question(self):
        since = self.rng.choice(self.times[-6:]) + self.rng.choice([1, 6, 7, SECOND // 2])
        until = self.rng.choice([since + SECOND, since + DAY, 2**63 - 1])
        return ZEROS + sized(HOST) + b"".join(map(u64, [0, 2**64 - 1, since, until]))


class Glitcher(Forger):
    """One of its first times is a day ahead, and its window lies among the last. Receipts may then take the edges back (R23)."""

    def tick(self, time):
        if len(self.times) == 2:
            self.times.append(time + DAY)
            return self.times[-1]
        return super().tick(self.times[1] if len(self.times) == 3 else time)

    def question(self):
        since = self.rng.choice(self.times[-6:]) + self.rng.choice([0, 1, 7])
        return ZEROS + sized(HOST) + b"".join(map(u64, [0, self.pick(2**64 - 1, 0.2, 6), since, since + 2 * SECOND]))


class Marker(Forger):
    """Most of its checkpoints are marked, and it has many rivals that do not open (R21)."""

    def mark(self) -> bytes:
        return b"\1" if self.rng.random() < 0.85 else b""

    def pick(self, usual, chance, *others):
        makes_rivals_or_lacks = others in ((2, 2, 3), (1, 2, 3, 4))
        if makes_rivals_or_lacks and self.rng.random() < 0.3:
            return self.rng.choice(others)
        return super().pick(usual, chance, *others)

    def next_agreed(self, life: int, epoch: int, tip: SimpleNamespace) -> bytes:
        if self.rng.random() > 0.15:
            return b""
        inside = SimpleNamespace(**vars(tip) | {"seq": max(1, tip.seq - self.rng.randrange(4))})
        raw, _ = self.checkpoint(life, epoch + self.pick(1, 0.05, 2), inside)
        return sized(raw)


if __name__ == "__main__":
    folder, first, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    (folder / "cluster.json").write_bytes(CLUSTER_FILE)
    for seed in range(first, first + count):
        (folder / f"{seed}.evidence").write_bytes(Forger(seed).bundle())
        if seed % 8 == 0:
            (folder / f"{seed}-one-life.evidence").write_bytes(Forger(seed).bundle(only_life=1 + seed // 8 % 2))
        if seed % 4 == 1:
            (folder / f"{seed}-replaced.evidence").write_bytes(Replacer(seed, restraint=4).bundle())
        if seed % 5 == 2:
            (folder / f"{seed}-glitch.evidence").write_bytes(Glitcher(seed, restraint=4).bundle())
        if seed % 2 == 0:
            (folder / f"{seed}-marked.evidence").write_bytes(Marker(seed, restraint=1 + seed % 3 * 2).bundle())
        if seed % 3 == 0:  # few of the others are intact, which is the verdict that matters most
            (folder / f"{seed}-mild.evidence").write_bytes(Forger(seed, restraint=10).bundle())
