"""Runs the second verifier over the test vectors.

A bundle holds whole ciphertexts and secrets, so the verifier itself never decodes shares, unwraps keys or reads runs.
Those steps are here, written from docs/formats/ like the rest, so that all of that is put to the test.
"""

import hmac
import io
import json
import sys
from collections import defaultdict, namedtuple
from fnmatch import fnmatchcase
from itertools import combinations
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from bundle import MAGIC, Bundle, LastSaved
from chain import TROUBLES, Checkpoint, Contents, Header, Ratchets, read_notes
from exhibit import Exhibit, Word
from later import CAUSES
from notation import CODE, H, L, MAC, TIMES, Reader, Refused, combine, require, share_root, sized, ten_shares, u8, u16, u32, u64, whole, wrap
from trust import Cluster, Cut, Statement, read_receipts, witnessed_time
from verify import Case

FOLDER = Path(sys.argv[1])
CLUSTER_FILE = (FOLDER / "cluster.json").read_bytes()
CLUSTER = Cluster(CLUSTER_FILE)
ORDER = 2**252 + 27742317777372353535851937790883648493
unhex = bytes.fromhex


def by_server(case):
    return {int(server): unhex(share) for server, share in case["shares"].items()}


def decode(four):
    """Gauss-Jordan elimination on rows of four coefficients followed by a share."""
    rows = [bytes(CODE[server]) + share for server, share in four]
    for c in range(4):
        rows[c:] = sorted(rows[c:], key=lambda row: row[c] == 0)
        rows[c] = rows[c].translate(TIMES[TIMES[rows[c][c]].index(1)])
        rows = [row if r == c else combine([1, row[c]], [row, rows[c]]) for r, row in enumerate(rows)]
    return b"".join(row[4:] for row in rows)


def batches(case, result):
    c, header = whole(Checkpoint, unhex(case["checkpoint"])), whole(Header, unhex(case["signed_header"]))
    result.update(checkpoint_hash=c.hash.hex(), fingerprints=[header.fingerprint.hex()])
    c.verify(CLUSTER)
    require(header.signed_under(c), "", "header-signature")
    shares = by_server(case)
    fours = combinations([s for s in shares.items() if len(s[1]) == header.size // 4], 4)
    ciphertext = next((text for text in map(decode, fours) if share_root(text) == header.root), None)
    require(ciphertext, "", "root")
    result["wrong_shares"] = sorted(i for i, share in shares.items() if share != ten_shares(ciphertext)[i])
    ratchets = Ratchets(c, unhex(case["secret"]))
    result.update(first_entry_key=ratchets.entries[0].hex(), first_batch_key=ratchets.batches[0].hex())
    result["stamped"] = header.stamp == ratchets.stamp(header.index, header.unstamped)
    got = Contents(c, ratchets, header, ciphertext)
    result.update(entries=[{"seq": e.seq, "time": e.time, "data": e.data.hex()} for e in got.entries if e.valid],
                  invalid=[e.seq for e in got.entries if not e.valid], end=got.close, refused=got.notes.refused)
    result["sources"] = [f"{TROUBLES.index(n.trouble) + 1} {n.count} {n.source}" for n in got.notes.sources]
    for digest, saved in got.notes.receipts:
        result["witnessed"] = witnessed_time(CLUSTER, c.receipt_version, digest, saved)
    require(got.sound, "", "entry")
    require(got.close == header.end, "", "close")


def committed(c, server, share):
    return H(c.context("key share") + u8(server) + share) == c.seats[server].commitment


def secrets(case, result):
    c = whole(Checkpoint, unhex(case["checkpoint"]))
    points = [(i + 1, int.from_bytes(s, "little")) for i, s in by_server(case).items() if committed(c, i, s)]
    for four in combinations(points, 4):
        total = 0
        for x, y in four:
            for other, _ in four:
                y = y if other == x else y * other * pow(other - x, -1, ORDER)
            total += y
        secret = (total % ORDER).to_bytes(32, "little")
        if c.commits_to(secret):
            result["secret"] = secret.hex()
    require(result, "", "secret")


def hpke(private, encapsulation, info):
    """RFC 9180's base mode, for outputs of one hash or less. Returns the key, the nonce and an exporter."""
    def extract(suite, salt, label, key):
        return hmac.digest(salt, b"HPKE-v1" + suite + label + key, "sha256")

    def expand(suite, key, label, context, n):
        return hmac.digest(key, n.to_bytes(2, "big") + b"HPKE-v1" + suite + label + context + b"\x01", "sha256")[:n]

    kem, suite = b"KEM\x00\x20", b"HPKE\x00\x20\x00\x01\x00\x02"
    agreed = private.exchange(X25519PublicKey.from_public_bytes(encapsulation))
    public = private.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
    shared = expand(kem, extract(kem, b"", b"eae_prk", agreed), b"shared_secret", encapsulation + public, 32)
    context = b"\x00" + extract(suite, b"", b"psk_id_hash", b"") + extract(suite, b"", b"info_hash", info)
    secret = extract(suite, shared, b"secret", b"")
    return (expand(suite, secret, b"key", context, 32), expand(suite, secret, b"base_nonce", context, 12),
            lambda text: expand(suite, expand(suite, secret, b"exp", context, 32), b"sec", text, 32))


def unwrap(case, result):
    c, server = whole(Checkpoint, unhex(case["checkpoint"])), case.get("server", 0)
    private = X25519PrivateKey.from_private_bytes(unhex(case["unwrap_key"]))
    key, nonce, export = hpke(private, c.seats[server].encapsulation, c.context("wrap") + u8(server))
    try:
        share = AESGCM(key).decrypt(nonce, c.seats[server].wrapped, b"")
    except InvalidTag:
        raise Refused("key-share", "") from None
    require(committed(c, server, share), "", "key-share")
    header = whole(Header, unhex(case["signed_header"]))
    key = ticket_key(export(b"shardwitness/2 ticket"), header.index)
    result.update(key_share=share.hex(), ticket=MAC(key, header.fingerprint + header.signature).hex())


def ticket_key(secret, index):
    value = secret
    for digit in f"{index:04d}":
        for _ in range(int(digit)):
            value = H(b"\x16" + value)
        value = H(b"\x17" + value)
    return value


def read_run(r):
    checkpoint, prev, index, seq, time, headers = r.take(32), r.take(32), r.uvar(), r.uvar(), 0, []
    for n in range(r.uvar(8192)):
        count, packed, unsaved, low = r.uvar(), r.uvar(), r.uvar(8192), wrap(time + r.svar())
        time = wrap(low + r.svar())
        troubled, packed = divmod(packed, 65536)
        header = whole(Header, checkpoint + u32(index + n) + u64(seq) + u32(count) + u64(low) + u64(time)
                       + u32(packed // 4 * 256) + u8(packed % 4 + 4 * troubled) + u16(unsaved) + r.take(8) + prev + r.take(32 + 64))
        prev, seq = header.fingerprint, header.next_seq
        headers.append(header)
    if not r.done():
        r.take(sum(header.size // 4 for header in headers))
    return headers


def runs(case, result):
    headers = whole(read_run, unhex(case["bytes"]))
    result["fingerprints"] = [header.fingerprint.hex() for header in headers]
    marks = [header.fingerprint + H(header.fingerprint + header.signature)[:8] for header in headers]
    result["digest_of_marks"] = H(L("marks") + b"".join(marks)).hex()


def clusters(case, result):
    result["cluster_id"] = Cluster(case["file"].encode()).id.hex()


def receipts(case, result):
    given = whole(read_receipts, unhex(case["bytes"]))
    result["witnessed"] = witnessed_time(CLUSTER, case["cluster_version"], unhex(case["hash"]), given)
    require(result["witnessed"] is not None, "", "not-saved")


def statements(case, result):
    require(whole(Statement, unhex(case["bytes"])).verifies(CLUSTER, case["cluster_version"]), "", "signature")


def words(case, result):
    require(whole(Word, unhex(case["bytes"])).verifies(CLUSTER), "", "signature")


def exhibits(case: dict, result: dict) -> None:
    first = json.loads((FOLDER / "exhibits.json").read_text())[0]
    trusted = Cluster(case.get("file", first["file"]).encode())
    x = Exhibit(unhex(first["bytes"])[:case.get("of_first", 0)] + unhex(case["bytes"]), trusted)
    lines = [f"{host}/{life}:{e.seq} {e.time} [{e.origin.source}] [{e.origin.sender}] {e.data.decode()}"
             for host, life, e, _, is_chosen, _ in x.lines if is_chosen]
    result.update(lines=lines, extra=len(x.lines) - len(lines), witnessed=x.lines[-1].witnessed, rekeyed=x.rekeyed_since(trusted))
    result.update(revoked=len(x.revoked_lives), retired=len(x.retired_lives), in_doubt=x.dates_in_doubt > 0, uncommitted=x.uncommitted)
    existed_by, by_all_words = x.lines[-1].existed_by, sorted(word.time for word in x.epochs[-1].batches[-1].words)[3]
    result.update(existed_by=existed_by if existed_by != by_all_words else None, undated=existed_by is None)


def cuts(case, result):
    def read_file(r):
        require(r.take(20) == b"shardwitness/2 cuts\n", "not a file of cuts")
        r.take(32)  # the digest of the cluster file, on which no cut depends
        return r.list(Cut, 2**31)

    for cut in whole(read_file, unhex(case["bytes"])):
        require(cut.verifies(CLUSTER), "", "signature")


Consent = namedtuple("Consent", "host life epoch passes_over enrollment checkpoint first_seq")


def read_consent(r):
    return Consent(r.name(), r.uint(4, low=1), r.uint(4, low=1), r.uint(1, high=1), r.take(32), r.take(32), r.uint(8, low=1))


class Answer:
    def __init__(self, r):
        start = r.at
        self.server, self.date, self.cluster_file = r.uint(1, high=9), r.uint(8, 1, 2**37 - 1), r.take(32)
        self.moment = r.take(32)
        self.consents = r.list(read_consent, 1024)
        self.body, self.signature = r.since(start), r.take(64)

    def counts(self, cluster, date, moment):
        message = L("expiry answer") + cluster.id + self.body
        is_signed = cluster.server_signed(self.server, cluster.version, self.signature, message)
        return is_signed and self.date == date and self.moment == moment and self.cluster_file == cluster.digest


def read_answers(r):
    require(r.take(23) == b"shardwitness/2 answers\n", "not a file of answers")
    date, moment, given = r.uint(8, 1, 2**37 - 1), r.take(32), r.list(Answer, 2**31)
    r.list(lambda r: (r.name(), r.uint(4), r.uint(1, high=6)), 2**31)
    return date, moment, given


def date_of_cut(cluster: Cluster, host: bytes, date: int) -> int:
    """A hold that lasts until the plan's date gives a cut the last second before that hold."""
    lasting = [h for h in cluster.holds if fnmatchcase(host.lower(), h.hosts.lower()) and not 0 < h.until < date]
    return min([date] + [h.since - 1 for h in lasting if 1 < h.since < date])


def agreed_for(cluster: Cluster, date: int, moment: bytes, given: list[Answer]) -> dict[Consent, list[Consent]]:
    """The consents of seven servers or more, by what they agree on."""
    seen, votes = set(), defaultdict(list)
    for answer in given:
        for consent in answer.consents if answer.counts(cluster, date, moment) else []:
            proposal = consent[:4]
            if (answer.server, proposal) not in seen:
                seen.add((answer.server, proposal))
                what_must_agree = consent._replace(checkpoint=b"", first_seq=0) if consent.epoch == Cut.WHOLE else consent
                votes[what_must_agree].append(consent)
    return {c: consents for c, consents in votes.items() if len(consents) >= 7}


def answers(case, result):
    cluster = Cluster(case["file"].encode()) if "file" in case else CLUSTER
    date, moment, given = whole(read_answers, unhex(case["bytes"]))
    highest = {}
    for c, consents in sorted(agreed_for(cluster, date, moment, given).items(), key=lambda vote: (vote[0][:3], not vote[0].passes_over)):
        first_seqs, endings = sorted(one.first_seq for one in consents), sorted(min(one.checkpoint[8], 2) for one in consents)
        if c.epoch == Cut.WHOLE and endings[-7] == Cut.END_UNSAID:
            continue
        ended = [h for h in cluster.holds if fnmatchcase(c.host.lower(), h.hosts.lower()) and 0 < h.until < date and h.since > 1]
        dates = [date_of_cut(cluster, c.host, date)] + [h.since - 1 for h in ended if c in agreed_for(cluster, h.since, moment, given)]
        highest[c.host, c.life] = (sized(c.host) + u32(c.life) + c.enrollment + u64(min(dates)) + u32(c.epoch)
                                   + (c.checkpoint or bytes(8) + u8(endings[-7]) + bytes(23)) + u64(first_seqs[-4]) + u8(c.passes_over)
                                   + u8(first_seqs[-1] > first_seqs[-4]) + cluster.digest)
    result["cuts"] = [body.hex() for body in highest.values()]


def agreement(case: dict, result: dict) -> None:
    cluster = Cluster(case["file"].encode())
    last = whole(LastSaved, unhex(case["bytes"]))
    result.update(checkpoint_hash=last.checkpoint.hash.hex(), fingerprints=[last.header.fingerprint.hex()],
                  batch_name=last.header.name.hex())
    last.checkpoint.verify(cluster)
    require(last.header.signed_under(last.checkpoint) and last.saved_from(cluster, 0), "", "not-saved")


def registrars(case: dict, result: dict) -> None:
    cluster = Cluster(json.loads((FOLDER / "registrars.json").read_text())[0]["file"].encode())
    if "checkpoint" in case:
        checkpoint = whole(Checkpoint, unhex(case["checkpoint"]))
        result["enrollment"] = checkpoint.enrollment.digest.hex()
        checkpoint.verify(cluster)
        return
    statement = whole(Statement, unhex(case["bytes"]))
    require(statement.verifies(cluster, cluster.version), "", "signature")
    for held in statement.lives.values():
        require(all(one.verifies(cluster) for one in (held.order, held.notice) if one), "", "retirement")


def later(case: dict, result: dict) -> None:
    notes = read_notes(Reader(unhex(case["bytes"])), case["count"])
    got = notes.later
    result.update(refused=notes.refused, origins=[list(origin) for origin in got.origins],
                  causes=[CAUSES.index(note.cause) for note in notes.sources])
    if got.inputs:
        result["inputs"] = [got.inputs.undecided, [list(one) for one in got.inputs.listed], got.inputs.unlisted]
    if u := got.uptime:
        save = [u.save.witnessed, u.save.at_offer // 1000, u.save.at_answer // 1000] if u.save else []
        result["uptime"] = [u.run, u.at_checkpoint // 1000, u.cut, u.at_cut // 1000, *save]
    result["bookmarks"] = [list(mark) for mark in got.bookmarks]
    result["refusals"] = [list(place) for place in got.refusals.items()]
    result["drops"] = [list(drop) for drop in got.drops]
    if got.gaps is not None:
        result.update(seals_gaps=True, gaps=[list(gap) for gap in got.gaps])
    if got.weakly_stored:
        result["weakly_stored"] = list(got.weakly_stored)
    if got.runs_on:
        result["runs_on"] = True
    require(not got.malformed, "")


def absence(case: dict, result: dict) -> None:
    data = unhex(case["bytes"])
    own_file = Cluster(Reader(data[len(MAGIC) + 5:]).bytes())
    report = Case(Bundle(io.BytesIO(data), own_file), lambda *entry: None).run()
    findings = sorted({"{kind} {life}/{first}".format(**finding) for finding in report["findings"]})
    result.update(verdict=report["verdict"], entries=report["entries"], findings=findings)


def main():
    checks = {f.__name__: f for f in (absence, agreement, answers, batches, clusters, cuts, exhibits, later, receipts, registrars, runs, secrets, statements, unwrap, words)}
    checks["rivals"] = checks["held"] = checks["images"] = checks["periods"] = absence  # these are bundles too
    cases = failures = 0
    for path in sorted(set(FOLDER.glob("*.json")) - {FOLDER / "cluster.json"}):
        for case in json.loads(path.read_text()):
            outcome, result = "ok", {}
            try:
                checks[path.stem](case, result)
            except Refused as refusal:
                outcome = refusal.step
            cases += 1
            if (outcome, {k: v for k, v in result.items() if v}) != (case["expect"], case.get("result", {})):
                failures += 1
                print(f"{path.name}: {case['name']}: got {outcome} {result}, want {case['expect']} {case.get('result')}")
    print(f"{cases} vectors, {failures} failed")
    return failures > 0 or cases == 0


sys.exit(main())
