"""What the authority and the servers sign: docs/formats/authority.md and servers.md."""

import fnmatch
import json
import re
from collections import namedtuple
from datetime import datetime

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from notation import (H, L, NAME, PATTERN, QUORUM, SERVERS, THRESHOLD, Reader, Refused, climb, require, signed,
                      sized, u8, u32, u64)

Keys = namedtuple("Keys", "since_version sign unwrap")
Server = namedtuple("Server", "address site generations")
Relay = namedtuple("Relay", "name address site key drained")
Registrar = namedtuple("Registrar", "name key id hosts since_version")
Hold = namedtuple("Hold", "name hosts since until")
Allowance = namedtuple("Allowance", "hosts bytes_per_second burst_bytes")
Purge = namedtuple("Purge", "host life enrollment from_epoch ordered")
Revocation = namedtuple("Revocation", "id since_version lives hosts through_life")

MAX_LIVES = 4096
REGISTRAR_BIT = 2**63

HEADER = re.compile(rb'\{\n'
                    rb'  "format": "shardwitness/2 cluster",\n'
                    rb'  "authority": "(?P<authority>[0-9a-f]{64})",\n'
                    rb'  "signature": "(?P<signature>[0-9a-f]{128})",\n'
                    rb'(?=  "version": [0-9]{1,10},\n)')
ADDRESS = rb"[A-Za-z0-9._:\[\]-]+"


def fields(obj, names):
    """Checks that an object has the named fields, in that order. One whose name ends in ? is left out if it is empty."""
    expected = [name.rstrip("?") for name in names.split() if not name.endswith("?") or obj.get(name[:-1])]
    require(list(obj) == expected, "the cluster file has a field that is unknown, missing, empty or out of order")
    return obj


def number(value, low=1, high=2**32 - 1):
    require(type(value) is int and low <= value <= high, "the cluster file has a number out of range")
    return value


def from_hex(text, size=32):
    require(re.fullmatch("[0-9a-f]+", text) and len(text) == 2 * size, "the cluster file has a bad key or digest")
    return bytes.fromhex(text)


def from_date(text):
    if text is None:
        return 0
    require(re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ", text, re.ASCII), "the cluster file has a bad date")
    seconds = int(datetime.fromisoformat(text).timestamp())
    require(0 < seconds < 2**37, "the cluster file has a date out of range")
    return seconds


def from_life(text):
    host, _, digits = text.partition("/")
    require(re.fullmatch("[1-9][0-9]{0,3}", digits), "the cluster file has a bad life")
    return host.encode(), number(int(digits), high=MAX_LIVES)


def spell(values):
    """The one spelling of a cluster file's values."""
    return json.dumps(values, indent=2).encode() + b"\n"


def listing(value):
    require(isinstance(value, list), "the cluster file has something else in place of a list")
    return value


class Cluster:
    """A cluster file whose signature, spelling and layout have been checked. Given a trusted one, it must be a version of that."""

    def __init__(self, text, trusted=None):
        header = HEADER.match(text)
        require(header, "the cluster file is of another format, or was reformatted")
        self.authority, signature = (bytes.fromhex(header[name].decode()) for name in ("authority", "signature"))
        require(trusted is None or self.authority == trusted.authority, "the bundle is from another cluster")
        require(signed(self.authority, signature, L("cluster") + self.authority + H(text[header.end():])),
                "the cluster file is not signed by its authority", "signature")
        try:
            values = json.loads(text.decode())
            # A field that is given twice, or an escape, could show a person one value and a program another.
            require(spell(values) == text, "the cluster file is not spelled as an authority writes it")
            self.parse(values)
            self.check_layout()
        except (ValueError, KeyError, TypeError, AttributeError, OverflowError, RecursionError) as error:
            raise Refused("malformed", f"the cluster file is malformed: {error!r}") from None
        self.digest = H(text)
        self.id = H(L("cluster id") + self.authority + sized(self.name))
        require(trusted is None or self.id == trusted.id, "the bundle is from another cluster")

    def parse(self, file):
        fields(file, "format authority signature version name retention_days agreement? servers relays? registrars? revoked? revoked_holders? "
                     "revocations? holds? allowances? purges? keys_from? replaces?")
        self.name, self.version = file["name"].encode(), number(file["version"])
        self.retention_days = number(file["retention_days"], high=36500)
        require(file.get("agreement", True) is True, "the cluster file neither has agreement nor lacks it")
        self.agreement: bool = "agreement" in file
        self.revoked = [from_hex(key) for key in listing(file.get("revoked", []))]
        self.revoked_holders = [holder.encode() for holder in listing(file.get("revoked_holders", []))]
        self.replaces = [from_hex(name, size=8) for name in listing(file.get("replaces", []))]
        require("keys_from" not in file or any(from_hex(file["keys_from"])), "the cluster file has its keys from no file")
        self.servers, self.holds, self.allowances, self.purges = [], [], [], []
        for server in listing(file["servers"]):
            fields(server, "address site keys")
            keys = [fields(k, "since_version sign unwrap signed?") for k in listing(server["keys"])]
            for k in keys:
                from_date(k.get("signed"))  # only servers go by it
            keys = [Keys(number(k["since_version"]), from_hex(k["sign"]), from_hex(k["unwrap"])) for k in keys]
            self.servers.append(Server(server["address"].encode(), server["site"].encode(), keys))
        self.relays = []
        for relay in listing(file.get("relays", [])):
            fields(relay, "name address site key drained?")
            require(relay.get("drained", True) is True, "a relay is neither drained nor in use")
            self.relays.append(Relay(relay["name"].encode(), relay["address"].encode(), relay["site"].encode(),
                                     from_hex(relay["key"]), "drained" in relay))
        self.registrars = [self.parse_registrar(entry) for entry in listing(file.get("registrars", []))]
        self.revocations = []
        for order in listing(file.get("revocations", [])):
            fields(order, "id since_version lives? hosts? through_life?")
            self.revocations.append(Revocation(order["id"].encode(), number(order["since_version"], high=self.version),
                                               [from_life(life) for life in listing(order.get("lives", []))],
                                               [host.encode() for host in listing(order.get("hosts", []))],
                                               number(order.get("through_life", 0), 0, MAX_LIVES)))
        for hold in listing(file.get("holds", [])):
            fields(hold, "name hosts since? until?")
            self.holds.append(Hold(hold["name"].encode(), hold["hosts"].encode(),
                                   from_date(hold.get("since")), from_date(hold.get("until"))))
        for allowance in listing(file.get("allowances", [])):
            fields(allowance, "hosts bytes_per_second burst_bytes")
            self.allowances.append(Allowance(allowance["hosts"].encode(), number(allowance["bytes_per_second"], 2**10, 2**34),
                                             number(allowance["burst_bytes"], 2**21, 2**44)))
        for purge in listing(file.get("purges", [])):
            fields(purge, "host life enrollment from_epoch ordered")
            require(purge["ordered"], "a purge has no date")
            self.purges.append(Purge(purge["host"].encode(), number(purge["life"], high=MAX_LIVES), from_hex(purge["enrollment"]),
                                     number(purge["from_epoch"]), from_date(purge["ordered"])))

    def parse_registrar(self, entry: dict) -> Registrar:
        fields(entry, "name key since_version hosts until lives_a_day")
        name, key, hosts = entry["name"].encode(), from_hex(entry["key"]), [pattern.encode() for pattern in listing(entry["hosts"])]
        since = number(entry["since_version"], high=self.version)
        number(entry["lives_a_day"], high=2**18)
        require(from_date(entry["until"]) and self.agreement, "a registrar has no end, or its cluster has no agreement")
        require(re.fullmatch(NAME, name), "a bad name")
        require(1 <= len(hosts) <= 4096 and all(re.fullmatch(PATTERN, pattern) for pattern in hosts), "a bad pattern")
        return Registrar(name, key, int.from_bytes(key[:8]) | REGISTRAR_BIT, hosts, since)

    def check_layout(self):
        require(len(self.registrars) == len({r.key for r in self.registrars}), "a registrar's key is listed twice")
        require(len(self.servers) == len({s.address for s in self.servers}) == SERVERS, "not ten different servers")
        addresses = [machine.address for machine in self.servers + self.relays]
        require(len(set(addresses)) == len(addresses), "an address is listed twice")
        require(all(re.fullmatch(ADDRESS, address) for address in addresses), "a bad address")
        require(len(self.relays) == len({r.name for r in self.relays}) <= 1024, "too many relays, or one name twice")
        require(not {r.key for r in self.relays} & set(self.revoked), "a relay's key is revoked")
        require(len(self.allowances) == len({a.hosts for a in self.allowances}) <= 1024, "too many allowances, or one twice")
        require(len(self.purges) == len({p.enrollment for p in self.purges}), "two purges of one enrollment")
        require(len(self.revocations) == len({r.id for r in self.revocations}), "two revocations have one id")
        require(all(r.lives == sorted(r.lives) and r.hosts == sorted(r.hosts) for r in self.revocations), "a revocation is out of order")
        names = [self.name] + [s.site for s in self.servers] + [h.name for h in self.holds] + [p.host for p in self.purges]
        names += [name for r in self.relays for name in (r.name, r.site)] + self.revoked_holders
        for order in self.revocations:
            names += [order.id] + [host for host in order.hosts if host != b"*"] + [host for host, _ in order.lives]
        require(all(re.fullmatch(NAME, name) for name in names), "a bad name")
        require(all(re.fullmatch(PATTERN, rule.hosts) for rule in self.holds + self.allowances), "a bad pattern")
        keys = [key for s in self.servers for k in s.generations for key in (k.sign, k.unwrap)] + [r.key for r in self.relays]
        require(len(set(keys)) == len(keys), "a key is listed twice")
        require(rising(self.replaces), "the files that it replaces are out of order")
        for s in self.servers:
            versions = [k.since_version for k in s.generations]
            require(versions and versions == sorted(versions) and versions[-1] <= self.version, "generations of keys are out of order")
            # This raises ValueError for a key of small order.
            X25519PrivateKey.generate().exchange(X25519PublicKey.from_public_bytes(s.generations[-1].unwrap))

    def includes(self, digest):
        """Whether this is the file with that digest, or replaces it."""
        return digest == self.digest or digest[:8] in self.replaces

    def purged_from(self, enrollment):
        """The first epoch of its order for an enrollment, or None."""
        return next((order.from_epoch for order in self.purges if order.enrollment == enrollment), None)

    def holds_host(self, host):
        return any(fnmatch.fnmatchcase(host.lower(), hold.hosts.lower()) for hold in self.holds)

    def supersedes(self, other):
        ends_agreement = other.agreement and not self.agreement  # R37
        return self.version > other.version and self.includes(other.digest) and not ends_agreement

    def revoked_since(self, host, life, enrollment):
        """The lowest version from which on the revocations stop a life, or None. Its enrollment may be None."""
        of_host = [r for r in self.revocations if host in r.hosts or b"*" in r.hosts]
        stopping = [r.since_version for r in self.revocations if (host, life) in r.lives]
        stopping += [r.since_version for r in of_host if life <= r.through_life]
        if enrollment:
            stopping += sorted(r.since_version for r in of_host)[enrollment.times_revoked:]
        if enrollment and enrollment.link in self.revoked:
            # Without an order that is named after the key, only this file is known to list it.
            name = b"key-" + enrollment.link.hex().encode()
            stopping.append(next((r.since_version for r in self.revocations if r.id == name), self.version))
        return min(stopping, default=None)

    def signing_registrar(self, id: int, host: bytes, signature: bytes, message: bytes) -> Registrar | None:
        """R49: the one that has this id, covers the host, and has signed the message. It may have ended, or be revoked."""
        covering = (r for r in self.registrars if r.id == id and any(fnmatch.fnmatchcase(host, pattern) for pattern in r.hosts))
        return next((r for r in covering if signed(r.key, signature, message)), None)

    def server_signed(self, server, version, signature, message):
        """Whether the signature is under one of the server's keys from that version on."""
        generations = self.servers[server].generations
        first = max([0] + [i for i, k in enumerate(generations) if k.since_version <= version])
        return any(signed(k.sign, signature, message) for k in generations[first:])


def rising(items):
    return all(a < b for a, b in zip(items, items[1:]))


class Enrollment:
    def __init__(self, r):
        start = r.at
        self.cluster_id, self.host, self.life = r.take(32), r.name(), r.uint(4, 1, MAX_LIVES)
        self.root, self.link = r.take(32), r.take(32)
        self.digest = H(L("life") + r.since(start))
        end, self.times_revoked = r.uint(8), r.uint(4)
        require(end < 2**37 or end >= REGISTRAR_BIT, "an enrollment has neither an end nor a registrar")
        self.not_after, self.registrar = (0, end) if end >= REGISTRAR_BIT else (end, 0)
        self.orders_digest, self.needed_version = r.take(8), r.uint(4)
        self.body, self.signature = r.since(start), r.take(64)
        if self.registrar:
            self.digest = H(L("registered life") + self.body)

    def verifies(self, cluster: Cluster) -> bool:
        message = L("enrollment") + self.body
        if self.registrar:
            return self.cluster_id == cluster.id and bool(cluster.signing_registrar(self.registrar, self.host, self.signature, message))
        return self.cluster_id == cluster.id and signed(cluster.authority, self.signature, message)


class Retirement:
    """R50: a registrar's notice, or the authority's order, that a life had ended by a date."""

    def __init__(self, r: Reader):
        start = r.at
        self.host, self.life, self.enrollment = r.name(), r.uint(4, 1, MAX_LIVES), r.take(32)
        self.epoch, self.checkpoint, self.date, self.registrar = r.uint(4), r.take(32), r.date(), r.uint(8)
        require(self.date and (self.registrar == 0 or self.registrar >= REGISTRAR_BIT), "a retirement has no date, or no signer")
        self.body, self.signature = r.since(start), r.take(64)

    def verifies(self, cluster: Cluster) -> bool:
        if not self.registrar:
            return signed(cluster.authority, self.signature, L("retirement order") + cluster.id + self.body)
        signer = cluster.signing_registrar(self.registrar, self.host, self.signature, L("retirement notice") + cluster.id + self.body)
        return bool(signer) and signer.key not in cluster.revoked and signer.name not in cluster.revoked_holders


class Grant:
    def __init__(self, r):
        start = r.at
        self.cluster_id, self.holder, self.link = r.take(32), r.name(), r.take(32)
        self.patterns, self.not_after = r.list(lambda r: r.name(PATTERN), 4096), r.date()
        self.label, self.since, self.entries = "grant", 0, True
        if len(r.data) - r.at > 64:
            self.label, self.since, opens = "narrow grant", r.date(), r.uint(1, high=2)
            self.entries = opens != 0
            if opens == 2:
                require(r.date(), "a grant's period has no end")
            require(self.since or opens != 1, "a narrow grant takes nothing away")
        self.body, self.signature = r.since(start), r.take(64)

    def verifies(self, cluster):
        return self.cluster_id == cluster.id and signed(cluster.authority, self.signature, L(self.label) + self.body)

    def verifies_for_images(self, cluster: Cluster, signatures: list[tuple[int, bytes]]) -> bool:
        """R1: the keys of four servers stand in for the authority's."""
        servers = [server for server, _ in signatures]
        if self.cluster_id != cluster.id or self.holder != b"holder-of-the-images" or len(servers) < THRESHOLD or not rising(servers):
            return False
        message = L("grant for images") + self.body
        return all(signed(cluster.servers[server].generations[-1].sign, signature, message) for server, signature in signatures)

    def covers(self, host):
        # A pattern cannot hold ? or [, so only * is special to fnmatch.
        return any(fnmatch.fnmatchcase(host, pattern) for pattern in self.patterns)


class Cut:
    """The authority's order to delete the beginning of a life."""
    WHOLE = 2**32 - 1  # the epoch of a cut that keeps nothing
    END_UNSAID, END_IS_OLD, END_IS_STOP = range(3)

    def __init__(self, r):
        start = r.at
        self.host, self.life, self.enrollment = r.name(), r.uint(4, low=1), r.take(32)
        self.date = r.date()
        require(self.date, "a cut has no date")
        self.epoch, self.checkpoint, self.first_seq = r.uint(4, low=1), r.take(32), r.uint(8, low=1)
        self.passed_over, self.end_is_unsure = bool(r.uint(1, high=1)), bool(r.uint(1, high=1))
        self.cluster_file = r.take(32)
        self.body, self.signature = r.since(start), r.take(64)

    def verifies(self, cluster):
        return signed(cluster.authority, self.signature, L("cut") + cluster.id + self.body)

    def ending(self) -> int:
        """What the cut of a whole life says of how that ended."""
        return min(self.checkpoint[8], Cut.END_IS_STOP)

    def lacks_ending(self) -> bool:
        """Such a cut shows only that its life was deleted, and not when that ran."""
        return self.epoch == Cut.WHOLE and self.ending() == Cut.END_UNSAID

    def retired_by(self) -> int:
        """R51: the date by which a life that is cut whole was retired, or 0 if the cut says none."""
        return int.from_bytes(self.checkpoint[:8], signed=True)

    def is_contested_by(self, cluster):
        """Whether the file has a hold on this host that the cut's signer may not have known."""
        return self.cluster_file != cluster.digest and any(fnmatch.fnmatchcase(self.host.lower(), hold.hosts.lower()) for hold in cluster.holds)


class Receipt:
    def __init__(self, r):
        self.server, self.time = r.uint(1, high=SERVERS - 1), r.time()
        self.cluster_version, self.size = r.uint(4), r.uint(4, 1, 65536)
        self.load, self.keys = r.uint(1), r.take(32)
        self.signature, self.leaf, self.path = r.take(64), r.uvar(65535), r.list(lambda r: r.take(32), 16)

    def covers(self, cluster, version, digest):
        root = climb(self.size, self.leaf, digest, self.path)
        commit = L("commit") + cluster.id + u8(self.server) + u64(self.time) + u32(self.cluster_version) + u32(self.size)
        commit += u8(self.load) + self.keys
        return root is not None and cluster.server_signed(self.server, version, self.signature, commit + root)


def read_receipts(r):
    return r.list(Receipt, SERVERS)


def witnessed_time(cluster, version, digest, receipts):
    """The witnessed time of a hash that these receipts save, or None if they do not."""
    times = {}
    for receipt in receipts:
        if receipt.server not in times and receipt.covers(cluster, version, digest):
            times[receipt.server] = receipt.time
    return sorted(times.values())[THRESHOLD - 1] if len(times) >= QUORUM else None


def version_obeyed_before(time, cluster, version, digest, receipts, servers: int = QUORUM):
    """The highest version of the cluster file that these receipts show so many servers to have had before a time, or 0."""
    obeyed = [0] * SERVERS
    for receipt in receipts:
        if receipt.time < time and receipt.covers(cluster, version, digest):
            obeyed[receipt.server] = max(obeyed[receipt.server], receipt.cluster_version)
    return sorted(obeyed, reverse=True)[servers - 1]


Window = namedtuple("Window", "first last since until")
Question = namedtuple("Question", "nonce host window")
HeldLife = namedtuple("HeldLife", "life cut epochs last_index start touching enrollment order notice", defaults=[None] * 3)


def read_question(r):
    return Question(r.take(32), r.name(), Window(r.uint(8), r.uint(8), r.time(), r.time()))


def read_life(r):
    life, has_cut = r.uint(4), r.uint(1, high=1)
    cut = Cut(r) if has_cut else None
    return HeldLife(life, cut, r.range(), r.uvar(8192), r.uint(4), r.list(lambda r: r.range(), 64))


def read_named_life(r: Reader) -> HeldLife:
    held, enrollment = read_life(r), r.take(32)
    order, notice = (Retirement(r) if r.uint(1, high=1) else None for _ in range(2))
    require(not (order and order.registrar) and not (notice and not notice.registrar), "a statement mixes up an order and a notice")
    return held._replace(enrollment=enrollment, order=order, notice=notice)


class Statement:
    STARTING = 0

    def __init__(self, r):
        start = r.at
        self.question, self.server = read_question(r), r.uint(1, high=SERVERS - 1)
        self.cluster_digest, self.time, state = r.take(32), r.time(), r.uint(1)
        names_enrollments, self.state = divmod(state, 0x80)
        require(self.state <= 2, "a statement has an unknown state")
        lives = r.list(read_named_life if names_enrollments else read_life, 4096)
        require(rising([0] + [held.life for held in lives]), "a statement's lives do not rise from 1")
        require(all((item.host, item.life) == (self.question.host, held.life)
                    for held in lives for item in (held.cut, held.order, held.notice) if item),
                "a statement has the cut or the retirement of another life")
        self.lives = {held.life: held for held in lives}
        self.leaf = H(L("statement with enrollments" if names_enrollments else "statement") + r.since(start))
        self.size, self.index = r.uvar(1024), r.uvar(1024)
        self.path = r.list(lambda r: r.take(32), 10)
        self.signature = r.take(64)

    def verifies(self, cluster, version):
        root = climb(self.size, self.index, self.leaf, self.path)
        if root is None:
            return False
        return cluster.server_signed(self.server, version, self.signature, L("statements") + cluster.id + u32(self.size) + root)
