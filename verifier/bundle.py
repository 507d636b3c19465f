"""Reads a bundle, and makes every check that can refuse it: docs/formats/evidence.md."""

from chain import Checkpoint, Contents, Header, Ratchets
from notation import H, L, SERVERS, THRESHOLD, ZEROS, Refused, require, share_root, signed, u8, whole
from recording import seen_at
from sealed_hold import SealedHold
from trust import Cluster, Cut, Grant, Statement, read_question, read_receipts, rising, witnessed_time

MAGIC = b"shardwitness/2 evidence\n"
BRIEF, STATEMENT, DOSSIER, BLANK, END, CUT, FURTHER_FILE, SIGNED_END, REMAINDER, SEALED_HOLD, LOWERED_CUT = range(1, 12)
VERDICTS: list[str] = ["intact", "retired", "absent", "open", "incomplete", "damaged"]
ABSENT, DOUBTFUL, SPOILED, AWAITED, SHUT = 1, 2, 3, 4, 5


class LastSaved:
    """One block of an emitter's receipts.pem."""

    def __init__(self, r):
        self.checkpoint, self.header, self.receipts = whole(Checkpoint, r.bytes()), Header(r), read_receipts(r)

    def check(self, cluster, host):
        c = self.checkpoint
        c.verify(cluster)
        require(c.enrollment.host == host, "the last receipts are another host's")
        require(self.header.signed_under(c), "the last receipts are for a header that is not signed")
        require(self.saved_from(cluster, 0), "the last receipts do not show a save")

    def saved_from(self, cluster, version):
        version = max(version, self.checkpoint.receipt_version)
        return witnessed_time(cluster, version, self.header.receipt_hash(self.checkpoint), self.receipts) is not None


class Brief:
    def __init__(self, r, trusted):
        self.cluster, self.grant = Cluster(r.bytes(), trusted), whole(Grant, r.bytes())
        self.question = read_question(r)
        self.only_life = r.uint(4)  # 0 if all lives were asked for
        self.now = r.time()
        self.last_saved = r.list(lambda r: whole(LastSaved, r.bytes()), 4096)
        self.knows_absence: bool = not r.done()  # evidence from before R51 keeps its verdict
        from_images, rules = divmod(1 if r.done() else r.uint(1, 1, 15), 8)
        knows_ungranted, rules = divmod(rules, 4)
        self.from_images: bool = bool(from_images)
        self.image_signatures: list[tuple[int, bytes]] = []
        if from_images:
            self.image_signatures = r.list(lambda r: (r.uint(1, high=SERVERS - 1), r.take(64)), SERVERS)
        require(rules, "the parameters name no rules")
        self.knows_ungranted: bool = bool(knows_ungranted)
        self.trusts_receipts: bool = rules != 2
        self.knows_uncheckable: bool = rules != 1 or all(p.host != self.question.host for p in self.cluster.purges)

    def asks_for(self, life):
        return self.only_life in (0, life)

    def is_signer_revoked(self, trusted: Cluster) -> bool:
        """A grant for images is revoked by re-keying, once that leaves it fewer than four signatures."""
        if self.grant.link in trusted.revoked or self.grant.holder in trusted.revoked_holders:
            return True
        standing = 0
        for server, _ in self.image_signatures:
            replaced = [generation.sign for generation in trusted.servers[server].generations[:-1]]
            if self.cluster.servers[server].generations[-1].sign not in replaced:
                standing += 1
        return self.from_images and standing < THRESHOLD

    def check(self):
        if self.from_images:
            require(self.grant.verifies_for_images(self.cluster, self.image_signatures), "the grant is not signed with the keys of four servers")
        else:
            require(self.grant.verifies(self.cluster), "the grant is not this authority's")
        require(self.grant.entries, "the grant is only for watching")
        require(self.grant.covers(self.question.host), "the grant does not cover the host")
        for last in self.last_saved:
            last.check(self.cluster, self.question.host)


class Batch(Header):
    """A signed header, with its contents or the reason why there are none."""

    def __init__(self, r):
        super().__init__(r)
        lack = r.uint(1, high=SHUT)
        self.shut = lack == SHUT  # the investigator found it sound, and had no room for it
        self.lack = SPOILED if self.shut else lack
        self.ciphertext = None if self.lack else r.take(self.size)
        self.contents, self.stamped = None, False

    @property
    def sound(self):
        return self.shut or bool(self.contents) and self.contents.sound

    @property
    def opens(self) -> bool:
        return self.shut or bool(self.contents)


class Branch:
    """One checkpoint, and the batches under it."""

    def __init__(self, r):
        self.checkpoint, self.lack = whole(Checkpoint, r.bytes()), r.uint(1, high=AWAITED)
        self.secret = None if self.lack else r.take(32)
        self.borrowed, successor = read_receipts(r), r.bytes()
        self.successor = whole(Checkpoint, successor) if successor else None
        self.successor_receipts = read_receipts(r) if successor else None
        role = r.uint(1, high=2) if successor else 0
        self.heir = self.successor if role == 1 else None
        self.heir_is_awaited = role == 2
        self.batches = r.list(Batch, 2**30)
        self.hash, self.witnessed = self.checkpoint.hash, None
        require(rising([(b.index, b.fingerprint) for b in self.batches]), "batches are out of order")

    def check(self, cluster):
        c = self.checkpoint
        c.verify(cluster)
        self.check_headers()
        if self.successor:
            self.check_successor(cluster)
        ratchets = None if self.lack else Ratchets(c, self.secret)
        for b in self.batches:
            require(ratchets or not b.shut, "a batch is said to be sound without its secret")
            b.stamped = b.lack == AWAITED and bool(ratchets) and b.stamp == ratchets.stamp(b.index, b.unstamped)
            if b.lack:
                continue
            require(ratchets, "a ciphertext comes without its secret")
            require(share_root(b.ciphertext) == b.root, "a ciphertext does not match its header")
            try:
                b.contents = Contents(c, ratchets, b, b.ciphertext)
            except Refused:
                b.lack = SPOILED
        noted = [receipts for b in self.batches if b.contents
                 for digest, receipts in b.contents.notes.receipts if digest == self.hash]
        self.receipt_sets = [self.borrowed] + noted[:8]
        if self.borrowed and any(witnessed_time(cluster, c.receipt_version, self.hash, receipts) is not None for receipts in noted[:8]):
            self.receipt_sets = noted[:8] + [self.borrowed]
        self.begun = seen_at(next((receipts for receipts in self.receipt_sets if receipts), []))
        self.witness(cluster, c.receipt_version)

    def witness(self, cluster, version):
        """Sets the witnessed time, counting only the servers' keys from that version on."""
        self.witnessed = None
        for receipts in self.receipt_sets:
            if self.witnessed is None:
                self.witnessed = witnessed_time(cluster, version, self.hash, receipts)
                self.saved_by = (version, self.hash, receipts)  # of use only if witnessed is set

    def check_successor(self, cluster):
        c, s = self.checkpoint, self.successor
        s.verify(cluster)
        require((s.enrollment.host, s.enrollment.life, s.epoch, s.prev_checkpoint)
                == (c.enrollment.host, c.enrollment.life, c.epoch + 1, self.hash), "a successor does not follow its checkpoint")
        require(s.receipt_version >= c.receipt_version, "a successor names an older cluster file")
        require(self.heir_is_awaited or witnessed_time(cluster, s.receipt_version, s.hash, self.successor_receipts) is not None,
                "a successor was not saved")

    def runs_into_successor(self, b):
        """Whether a batch takes numbers from the saved checkpoint of the next epoch (R21)."""
        if self.successor is None or self.heir_is_awaited:
            return False
        is_agreed_against_it = self.checkpoint.marked and b.opens and not self.successor.marked
        return b.next_seq > self.successor.first_seq and not is_agreed_against_it

    def runs_into_awaited_heir(self, b):
        return self.heir_is_awaited and not self.checkpoint.marked and b.next_seq > self.successor.first_seq

    def overrules(self, b):
        """Whether it does, and is known not to have been saved. The successor's receipts alone may be stale (R36)."""
        if not self.runs_into_successor(b):
            return False
        is_agreed_against = self.successor.marked and not self.checkpoint.marked
        return bool(self.heir or is_agreed_against or not (b.sound or b.lack == AWAITED))

    def check_headers(self):
        followers = {}  # the headers that have passed, by their prev
        for b in reversed(self.batches):
            vouched = b.fits(self.checkpoint) and any(f.follows(b) for f in followers.get(b.fingerprint, ()))
            require(vouched or b.signed_under(self.checkpoint), "a header is not signed under its checkpoint")
            followers.setdefault(b.prev, []).append(b)


def read_turnout(r):
    heard = r.uint(1, high=SERVERS)
    return heard, r.uint(1, high=heard)


class Dossier:
    """All that the host signed in one epoch."""

    def __init__(self, r):
        self.life, self.epoch, (self.heard, self.ready) = r.uint(4), r.uint(4), read_turnout(r)
        self.saved_before, doubts = (r.uint(4), r.uint(4)), r.uint(1, high=3)
        self.receipts_awaited: bool = bool(doubts & 1)
        self.contested_from: int | None = r.uint(8, 1) if doubts & 2 else None
        self.forged = r.list(lambda r: r.range(), 8193)
        self.rejected = r.list(lambda r: (r.uint(8), r.uint(8), r.uint(8)), 256)
        self.branches = r.list(Branch, 200)
        require(self.branches and rising([br.hash for br in self.branches]), "branches are missing or out of order")
        self.next_agreed: Checkpoint | None = None if r.done() else whole(Checkpoint, r.bytes())

    def check(self, cluster, host):
        for br in self.branches:
            c = br.checkpoint
            require((c.enrollment.host, c.enrollment.life, c.epoch) == (host, self.life, self.epoch),
                    "a checkpoint is in another's dossier")
            br.check(cluster)
        if c := self.next_agreed:
            require(c.marked and (c.enrollment.host, c.enrollment.life, c.epoch) == (host, self.life, self.epoch + 1),
                    "what is given as the next agreed checkpoint is not marked, or is not of the next epoch")
            c.verify(cluster)


class SignedEnd(Dossier):
    """A checkpoint with some headers, which a server showed before any life was read, or after its own."""


class Remainder(Dossier):
    """A further reading of the last epoch, for the batches of a fork that were shut. It changes no finding."""


class LoweredCut(Cut):
    """A cut that counts only up to the next dossier, which a legal hold has kept."""

    def lower_to(self, d: Dossier) -> None:
        is_below = d.life == self.life and d.epoch < self.epoch and len(d.branches) == 1 and not d.branches[0].lack
        require(is_below and d.branches[0].checkpoint.first_seq <= self.first_seq, "a cut is lowered to what is no single chain that opens below it")
        first = d.branches[0]
        self.epoch, self.checkpoint, self.first_seq, self.end_is_unsure = d.epoch, first.hash, first.checkpoint.first_seq, False


class Blank:
    """Epochs in which nothing signed was found."""

    def __init__(self, r):
        self.life, (self.heard, self.ready) = r.uint(4, low=1), read_turnout(r)
        self.forged, self.rejected = bool(r.uint(1, high=1)), r.uint(8)


class Bundle:
    """Checks the brief at once. Iterating gives the further cluster files, statements, signed ends, dossiers, remainders and blanks,
    each after its checks, and the cuts, whose signatures are checked when they are taken.

    `heard` and the signer's `verdict` are set once the last record has passed.
    """

    def __init__(self, file, trusted):
        self.file, self.link, self.heard = file, ZEROS, None
        self.verdict: str | None = None  # earlier releases record none
        require(file.read(len(MAGIC)) == MAGIC, "this is not a bundle of evidence in the format shardwitness/2")
        kind, body, signature = self.record()
        require(kind == BRIEF, "the bundle does not begin with its brief")
        self.brief = whole(lambda r: Brief(r, trusted), body)
        self.check_signature(signature)
        self.brief.check()
        self.own, self.files = self.brief.cluster, [self.brief.cluster]
        self.namers: dict[bytes, set[int]] = {}  # the servers that have named each enrollment, in any statement so far

    def check_named(self, d: Dossier) -> None:
        """R51: a registrar's key alone must not be enough to forge a life."""
        for e in (br.checkpoint.enrollment for br in d.branches):
            require(not e.registrar or len(self.namers.get(e.digest, ())) >= THRESHOLD, "no four servers name a registrar's enrollment")

    def includes(self, digest):
        return any(file.includes(digest) for file in self.files)

    def take_file(self, file):
        """R34. Returns whether the file is new."""
        if self.includes(file.digest):
            return False
        self.files.append(file)
        if file.supersedes(self.own):
            self.own = file
        return True

    def read(self, n):
        data = self.file.read(n)
        require(len(data) == n, "the bundle is cut short")
        return data

    def record(self):
        kind, length = whole(lambda r: (r.uint(1), r.uint(4, high=2**30)), self.read(5))
        body = self.read(length)
        self.link = H(self.link + u8(kind) + H(body))
        return kind, body, self.read(64)

    def check_signature(self, signature):
        require(signed(self.brief.grant.link, signature, L("evidence") + self.link),
                "a record is not signed by the investigator: the bundle was changed")

    def __iter__(self):
        cluster, question = self.brief.cluster, self.brief.question
        life, last_dossier = 0, (0, 0)
        while True:
            kind, body, signature = self.record()
            self.check_signature(signature)
            if kind == END:
                break
            if kind == FURTHER_FILE:
                file = Cluster(body, cluster)
                if self.take_file(file):
                    yield file
                continue
            if kind == STATEMENT:
                statement = whole(Statement, body)
                if statement.question == question and statement.verifies(self.own, self.own.version):
                    require(self.includes(statement.cluster_digest), "a statement names a cluster file that is left out")
                    for held in statement.lives.values():
                        self.namers.setdefault(held.enrollment, set()).add(statement.server)
                    yield statement
                continue
            if kind == SEALED_HOLD:
                hold = whole(SealedHold, body)
                require(hold.verifies(cluster) and not hold.is_released, "a sealed hold is released, or not signed by the authority")
                yield hold
                continue
            if kind in (CUT, LOWERED_CUT):
                cut = whole(Cut if kind == CUT else LoweredCut, body)
                require(cut.host == question.host, "it holds the cut of another host")
                yield cut
                continue
            if kind == SIGNED_END:
                end = whole(SignedEnd, body)
                require(life in (0, end.life) and self.brief.asks_for(end.life), "a signed end comes too late, or was not asked for")
                require(all(br.lack for br in end.branches), "a signed end has a secret")
                end.check(cluster, question.host)
                self.check_named(end)
                yield end
                continue
            if kind == REMAINDER:
                rest = whole(Remainder, body)
                require(rest.life == life and (rest.life, rest.epoch) == last_dossier, "a remainder does not follow its epoch")
                rest.check(cluster, question.host)
                self.check_named(rest)
                yield rest
                continue
            require(kind in (DOSSIER, BLANK), f"a record of kind {kind} is out of place")
            item = whole(Dossier if kind == DOSSIER else Blank, body)
            require(item.life >= life, "lives are out of order")
            require(self.brief.asks_for(item.life), "it holds a life that was not asked for")
            life = item.life
            if kind == DOSSIER:
                require((life, item.epoch) > last_dossier, "epochs are out of order")
                last_dossier = life, item.epoch
                item.check(cluster, question.host)
                self.check_named(item)
            yield item
        require(not self.file.read(1), "something follows the end of the bundle")
        self.heard = whole(lambda r: r.uint(1, high=SERVERS), body[:1])
        if body[1:]:
            self.verdict = VERDICTS[whole(lambda r: r.uint(1, high=len(VERDICTS) - 1), body[1:])]
