#!/usr/bin/python3
"""Proves a ShardWitness evidence bundle or exhibit again, and writes its valid entries to standard output.

Exit codes: 0 intact, 1 the bundle was refused, 2 bad usage, 3 incomplete, 4 damaged, 5 open, absent or retired.
After exit code 1, discard whatever was written. An exhibit gives 0 if all of it is proven,
5 if a batch does not commit to its key, and otherwise 1.
"""

import argparse
import base64
import json
import os
import re
import sys
from datetime import datetime, timedelta
from typing import BinaryIO

from absence import Existence, absence
from bundle import Bundle, Dossier, LoweredCut, Remainder, SignedEnd
from chain import SourceNote
from disclosure import Disclosures
from exhibit import MAGIC as EXHIBIT_MAGIC, MAX_SIZE as MAX_EXHIBIT, Exhibit
from later import NOTE_REACH, Routes, Scope
from life import End, Life, settle_revoked
from notation import QUORUM, THRESHOLD, Refused, require
from recording import nobody_recording, stops_between
from sealed_hold import SealedHold
from trust import Cluster, Cut, Statement

EXIT = {"intact": 0, "incomplete": 3, "damaged": 4, "open": 5, "absent": 5, "retired": 5}
DAMAGED = {"gap", "altered", "inserted", "truncated", "fork", "purged"}
LESSER = [("unavailable", "incomplete"), ("open-end", "open"), ("absent", "absent"), ("retired", "retired")]  # the worst first
SUSPENDED = 2**32 - 1  # the first epoch of an order that covers none


class Case:
    """Runs through a bundle, life by life, and gathers the report."""

    def __init__(self, bundle, write):
        self.bundle, self.brief, self.write = bundle, bundle.brief, write
        self.host = self.brief.question.host.decode()
        self.orders, self.order_versions = [], {}  # the purges, and by enrollment the version of the file that each is from
        self.statements = {}  # by server
        self.cuts = {}  # the highest of each life
        self.sealed_hold: SealedHold | None = None  # the last
        self.signed_ends = {}  # what those that came before all lives show, by life
        self.disclosures = Disclosures()
        self.latest = 0  # the life of the last dossier
        self.lives, self.findings, self.entries = {}, [], 0
        self.routes = Routes()
        self.scope = Scope()
        self.lasting = {}  # the last finding of each trouble that lasts, with its two ends
        self.has_hole = False  # something is missing that may still be on its way (R35)
        self.take_orders(self.brief.cluster, None)

    def take_orders(self, file, open_life):
        """R34: the purges of every file count, whichever branch it is of, and whenever it comes."""
        if not open_life:
            self.orders = [self.as_joined(order) for order in self.orders]
        for order in file.purges:
            if order.host != self.brief.question.host or not self.brief.asks_for(order.life):
                continue
            order = self.as_joined(order)
            known = next((p for p in self.orders if p.enrollment == order.enrollment), None)
            if known and known.from_epoch <= order.from_epoch:
                continue
            if known:
                self.orders[self.orders.index(known)] = order
            else:
                self.orders.append(order)
            self.order_versions[order.enrollment] = file.version
            if open_life and open_life.number == order.life:
                open_life.take_order(order)
            elif order.life in self.lives:
                self.lives[order.life].take_order_after_end(order)

    def as_joined(self, order):
        """R34: the order without the epochs that a join of the files so far would spare."""
        files = self.bundle.files
        newest = [file for file in files if not any(other is not file and other.includes(file.digest) for other in files)]
        starts = [file.purged_from(order.enrollment) for file in newest]
        if all(start is None for start in starts):
            return order
        held_below = [SUSPENDED if start is None else start for file, start in zip(newest, starts) if file.holds_host(order.host) or start == SUSPENDED]
        kept = [start for start in starts if start is not None and start >= max(held_below, default=0)]
        return order._replace(from_epoch=max(order.from_epoch, min(kept, default=SUSPENDED)))

    def add(self, kind, life, first, last=None):
        before = self.findings[-1] if self.findings else {}
        if last and (before.get("kind"), before.get("life"), before.get("last")) == (kind, life, first - 1):
            before["last"] = last
        else:
            self.findings.append({"kind": kind, "life": life, "first": first} | ({"last": last} if last else {}))

    def add_unsaved(self, life, first, last):
        self.has_hole = True
        self.findings.append({"kind": "open-end", "life": life, "first": first} | ({"count": last - first + 1} if last else {}))

    def add_source(self, life, first, note):
        optional = {"source": note.source, "trouble": note.trouble, "cause": note.cause, "count": note.count}
        self.findings.append({"kind": "source", "life": life, "first": first} | {name: value for name, value in optional.items() if value})

    def add_lasting(self, life: int, first: int, note: SourceNote, since: int, until: int) -> None:
        """R38: adds the finding for a trouble that lasts, or extends the last one if this note goes on from it."""
        key, since, until = (life, note.source, note.trouble, note.cause), shown(since), shown(until)
        finding, last_since, last_until = self.lasting.get(key, (None, 0, 0))
        if finding and since <= last_until + NOTE_REACH and until >= last_until:
            since = min(since, last_since)
            if note.count:
                finding["count"] = min(finding.get("count", 0) + note.count, 2**64 - 1)
        else:
            self.add_source(life, first, note)
            finding = self.findings[-1]
        finding |= {"since": rfc3339(since), "until": rfc3339(until)}
        self.lasting[key] = finding, since, until

    def add_stop(self, life, first, times, ongoing, more):
        finding = {"kind": "stopped", "life": life, "first": first} | more
        finding |= {field: rfc3339(time) for field, time in times.items() if time is not None}
        self.findings.append(finding | ({"ongoing": True} if ongoing else {}))

    def move_end(self, index: int, until: int) -> None:
        self.findings[index]["until"] = rfc3339(until)

    def output(self, life, entry, witnessed):
        self.entries += 1
        self.routes.add_entry(entry.origin.source)
        self.write(self.host, life, entry, witnessed)

    def finish(self, life):
        if life.finish():
            self.lives[life.number] = life

    def take_cut(self, cut):
        """Keeps a cut if it is the highest of its life. Returns False if it would be, and is forged."""
        if cut.life in self.cuts and cut.epoch <= self.cuts[cut.life].epoch:
            return True
        if not cut.verifies(self.brief.cluster):
            return False
        self.cuts[cut.life] = cut
        return True

    def take_lowered(self, cut: LoweredCut, d: Dossier, life: Life) -> None:
        cut.lower_to(d)
        if d.epoch == life.epoch + 1:  # no epoch is missing
            return
        if cut.life not in self.cuts or cut.epoch > self.cuts[cut.life].epoch:
            self.cuts[cut.life] = cut
        life.follow_cut()

    def take_statement(self, statement):
        self.statements[statement.server] = statement
        if self.sealed_hold:
            return
        for held in statement.lives.values():
            if held.cut and not held.cut.is_contested_by(self.brief.cluster) and not self.take_cut(held.cut):
                break

    def run(self):
        life = None
        to_lower: LoweredCut | None = None
        for item in self.bundle:
            if isinstance(item, LoweredCut):
                require(item.verifies(self.brief.cluster), "a cut is not signed by the authority")
                is_contested = item.is_contested_by(self.brief.cluster) or self.sealed_hold and self.sealed_hold.contests(item)
                require(is_contested, "a cut is lowered that no legal hold contests")
                to_lower = item
                continue
            if isinstance(item, Cluster):
                self.take_orders(item, life)
                continue
            if isinstance(item, SealedHold):
                self.sealed_hold = item
                continue
            if isinstance(item, Remainder):
                self.disclosures.add_remainder(item)
                continue
            if isinstance(item, SignedEnd):
                if life:
                    life.signed_ends = life.signed_ends + [End(br, life.horizon) for br in item.branches]
                else:
                    self.signed_ends.setdefault(item.life, []).extend(End(br, (item.epoch + 1, 0)) for br in item.branches)
                continue
            if isinstance(item, Statement):
                self.take_statement(item)
            elif isinstance(item, Cut):
                require(self.take_cut(item), "a cut is not signed by the authority")
            if isinstance(item, (Statement, Cut)):
                if life:
                    life.follow_cut()
                continue
            if not life or life.number != item.life:
                if life:
                    self.finish(life)
                life = Life(self, item.life)
            if isinstance(item, Dossier):
                if to_lower:
                    self.take_lowered(to_lower, item, life)
                    to_lower = None
                self.latest = item.life
                self.disclosures.add(item)
                life.stated = min(life.stated, self.usable_statements())
                life.dossier(item)
            else:
                life.blank(item)
        self.end(life)
        return self.report()

    def usable_statements(self) -> int:
        return sum(s.state != Statement.STARTING for s in self.statements.values())

    def end(self, life):
        total = min(self.bundle.heard, self.usable_statements())
        if life:
            life.heard = min(life.heard, total)
            self.finish(life)
        elif total < QUORUM:
            self.add("unavailable", 0, 0)
        named = {number for s in self.statements.values() for number in s.lives}
        named |= {r.checkpoint.enrollment.life for r in self.brief.last_saved}
        named |= {p.life for p in self.orders} | set(self.cuts) | set(self.signed_ends)
        named |= set(range(1, min(self.latest, 4096) + 1))
        for number in sorted(filter(self.brief.asks_for, named - self.lives.keys())):
            life = Life(self, number)
            if total < QUORUM:
                life.ready = 0
            self.finish(life)
        if sum(not self.bundle.own.includes(s.cluster_digest) for s in self.statements.values()) >= THRESHOLD:
            self.add("unavailable", 0, 0)
        if [s.generations for s in self.bundle.own.servers] != [s.generations for s in self.brief.cluster.servers]:
            self.add("unavailable", 0, 0)  # receipts were checked under other keys than the servers have
        self.judge_recording(settle_revoked([self.lives[number] for number in sorted(self.lives)]))
        for number in sorted(self.lives):
            if 1 < number <= self.latest:
                self.add("new-life", number, 1)

    def judge_recording(self, lives: list[Life]) -> None:
        """R25 and R51: whether the host existed at the window's end, and was recording."""
        if self.verdict() == "intact" and self.brief.knows_absence and not self.brief.only_life and (finding := absence(lives)):
            self.add(*finding)
        watches, verdict = [life.watch for life in lives], self.verdict()
        if verdict != "absent":
            stops_between(watches)
        if lives and lives[-1].kept == Cut.WHOLE and lives[-1].existence == Existence.MAY_EXIST:
            last = watches[-1]
            if last.stopped_at is not None and last.life.cut.ending() != Cut.END_IS_STOP and not last.has_until:
                last.doubt("open-end", last.life.next)  # the cut does not say that the life ended in a clean stop
        if verdict not in ("absent", "retired"):
            nobody_recording(watches)

    def verdict(self) -> str:
        kinds = {finding["kind"] for finding in self.findings}
        return "damaged" if kinds & DAMAGED else next((verdict for kind, verdict in LESSER if kind in kinds), "intact")

    def report(self):
        verdict = self.verdict()
        require(self.lives or verdict != "intact", "the servers know no such host")
        purges = [{"life": p.life, "enrollment": p.enrollment.hex(), "from_epoch": p.from_epoch,
                   "ordered": rfc3339(p.ordered * 1_000_000)[:19] + "Z", "cluster_version": self.order_versions[p.enrollment]}
                  for p in self.orders]
        cuts = [describe_cut(self.cuts[life]) for life in sorted(self.cuts) if self.brief.asks_for(life)]
        optional = {"from_images": self.brief.from_images, "life": self.brief.only_life,
                    "purges": purges, "cuts": cuts, "evidence_discloses": self.disclosures.report()}
        has_cut_of_a_stop = any(cut.epoch == Cut.WHOLE and cut.ending() == Cut.END_IS_STOP for cut in self.cuts.values())
        if self.bundle.verdict != verdict and (self.bundle.verdict or verdict != "intact" or has_cut_of_a_stop):
            optional["signers_verdict"] = self.bundle.verdict or "unrecorded"
        optional |= self.routes.report(self.findings)
        optional["scope"] = self.scope.report(optional["inputs"], rfc3339)
        return {name: value for name, value in optional.items() if value} | {
                "host": self.host, "verdict": verdict, "entries": self.entries,
                "findings": sorted(self.findings, key=lambda f: (f["life"], f["first"])),
                "authority": self.brief.cluster.authority.hex(), "investigator": self.brief.grant.holder.decode()}


def describe_cut(cut):
    order = {"life": cut.life, "date": rfc3339(cut.date * 1_000_000)[:19] + "Z", "first_seq": cut.first_seq}
    if cut.epoch != Cut.WHOLE:
        order["epoch"] = cut.epoch
    if cut.passed_over:
        order["passed_over"] = True
    if cut.end_is_unsure:
        order["end_is_unsure"] = True
    return order


def shown(time: int) -> int:
    """A host may claim any time. What is shown stays between the first days of the years 2 and 9999."""
    return min(max(time, -62104060800_000000), 253370764800_000000)


def rfc3339(time):
    return (datetime(1970, 1, 1) + timedelta(microseconds=shown(time))).isoformat(timespec="microseconds") + "Z"


def raw(host, life, entry, witnessed):
    return entry.data + b"\n"


ESCAPED = re.compile("[\x00-\x1f\x7f-\x9f\xad\u061c\u180e\u200b-\u200f\u2028-\u202e\u2060-\u206f\ufeff\ufff9-\ufffb"
                     "\U000e0000-\U000e007f]")


def escaped(text: str) -> str:
    text = text.replace("\\", "\\\\").replace('"', '\\"')
    return ESCAPED.sub(lambda match: "\\u" + match[0].encode("utf-16-be").hex(" ", 2).replace(" ", "\\u"), text)


def jsonl(host, life, entry, witnessed):
    """One line, as docs/formats/reports.md fixes it."""
    # surrogateescape keeps one stand-in for each byte that is not UTF-8.
    text, bad = re.subn("[\udc80-\udcff]", "\ufffd", entry.data.decode(errors="surrogateescape"))
    line = f'{{"host":"{host}","life":{life},"seq":{entry.seq},"datetime":"{rfc3339(entry.time)}"'
    line += ',"timestamp_desc":"Time Sealed"'
    if witnessed is not None:
        line += f',"witnessed":"{rfc3339(witnessed)}"'
    for field, value in entry.origin._asdict().items():
        if value:
            line += f',"{field}":"{escaped(value)}"'
    line += f',"message":"{escaped(text)}"'
    if bad:
        line += f',"message_base64":"{base64.b64encode(entry.data).decode()}"'
    return line.encode() + b"}\n"


FORMATS = {"jsonl": jsonl, "raw": raw}


# The findings that leave the verdict alone, and yet mean that the entries may not be all that happened.
RESERVATIONS = {"stopped": "the host was stopped for a time", "source": "the host had trouble with a source",
                "refused": "the host refused entries", "clock": "the host's clock looks wrong", "expired": "entries have expired"}


def verdict_line(report, has_hole):
    kinds = {finding["kind"] for finding in report["findings"]}
    texts = dict(RESERVATIONS)
    if all(finding.get("cause") == "maybe-paused" for finding in report["findings"] if finding["kind"] == "clock"):
        texts["clock"] = "the host's clock was put ahead or its machine was paused"
    clauses = [text for kind, text in texts.items() if kind in kinds]
    if has_hole:
        clauses.insert(0, "the stream has a hole that the host may yet fill")
    reservations = ", and ".join(clauses)
    subject = report["host"] + (f" (life {report['life']} only)" if "life" in report else "")
    line = subject + ": {verdict}, {entries} entries proven".format(**report)
    if reservations:
        line += f", but {reservations}"
    return f"{line}; evidence signed by {report['investigator']}"


def is_same_file(name, other):
    """Whether `name` is the regular file that `other`, a name or a descriptor, stands for."""
    try:
        return os.path.isfile(name) and os.path.samestat(os.stat(name), os.stat(other))
    except OSError:
        return False


def write_report(name: str | None, report: dict) -> None:
    if name:
        with open(name, "w") as file:
            print(json.dumps(report, indent=2), file=file)


def plain_cluster_file(file: bytes) -> bytes:
    """Undoes what editors and shells do to the user's copy. A file inside the evidence must be exact."""
    text = file.removeprefix(b"\xef\xbb\xbf").replace(b"\r\n", b"\n")
    return text.rstrip(b" \t\r\n") + b"\n"


def show_exhibit(x: Exhibit, trusted: Cluster, args: argparse.Namespace, out: BinaryIO) -> int:
    chosen = [line for line in x.lines if line.is_chosen]
    for line in chosen:
        out.write(FORMATS[args.format](line.host, line.life, line.entry, line.witnessed))
    out.flush()
    is_revoked = x.grant.link in trusted.revoked or x.grant.holder in trusted.revoked_holders
    rekeyed = x.rekeyed_since(trusted)
    report = {"verdict": "sealed and stored", "case": x.case, "hosts": sorted({line.host for line in chosen}),
              "entries": len(chosen), "extra_entries": len(x.lines) - len(chosen), "investigator": x.grant.holder.decode(),
              "made": rfc3339(x.made), "made_with": x.program, "exhibit_sha256": x.sha256.hex(),
              "cluster": x.cluster.name.decode(), "authority": x.cluster.authority.hex()}
    for line in chosen:
        date = {} if line.existed_by is None else {"existed_by": rfc3339(line.existed_by)}
        report.setdefault("lines", []).append({"line": f"{line.host}/{line.life}:{line.entry.seq}"} | date)
    if x.uncommitted:
        report.update(verdict="open", uncommitted_entries=x.uncommitted)
        print(f"The batches of {x.uncommitted} of the lines do not commit to their keys. If a thief sealed one, it may have a second reading.", file=sys.stderr)
    if is_revoked:
        report["signer_revoked"] = True
        print("The authority has revoked the key that signed this exhibit.", file=sys.stderr)
    if rekeyed:
        report["servers_rekeyed_since"] = rekeyed
        print(f"The authority has since replaced the keys with which the servers {rekeyed} signed.", file=sys.stderr)
    for life in x.registered_lives(trusted):
        report.setdefault("lives_of_registrars", []).append(life)
        since = ", which has been revoked since" if life["registrar_revoked"] else ""
        print(f"{life['life']} is this host's by the word of the registrar {life['registrar']}{since}.", file=sys.stderr)
    if x.revoked_lives:
        report["lives_revoked"] = x.revoked_lives
        print(f"The authority has revoked the keys of {', '.join(x.revoked_lives)}.", file=sys.stderr)
    if x.retired_lives:
        report["lives_retired"] = x.retired_lives
        print(f"The authority has retired {', '.join(x.retired_lives)}. The order does not say why.", file=sys.stderr)
    if x.dates_in_doubt:
        report["witnessed_times_in_doubt"] = x.dates_in_doubt
        print(f"For {x.dates_in_doubt} of the lines, the servers' present keys do not bear out the witnessed time.", file=sys.stderr)
    write_report(args.report, report)
    print("{verdict}: {entries} entries, chosen by {investigator}, and {extra_entries} others are disclosed; "
          "an exhibit does not show that nothing else was logged".format(**report), file=sys.stderr)
    return EXIT["open"] if x.uncommitted else 0


def main(arguments, out):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("evidence", help="a file from 'shardwitness rebuild --evidence' or 'shardwitness exhibit'")
    parser.add_argument("--cluster", required=True, metavar="FILE", help="the cluster file, got from its authority")
    parser.add_argument("--format", choices=FORMATS, default="jsonl", help="how to write the entries")
    parser.add_argument("--report", metavar="FILE", help="write the verdict and the findings to FILE, as JSON")
    args = parser.parse_args(arguments)
    in_use = {"the evidence": args.evidence, "the cluster file": args.cluster, "the entries": 1, "the warnings": 2}
    for what, other in in_use.items():
        if args.report and is_same_file(args.report, other):
            parser.error(f"the report would overwrite {what}: choose another name")
    try:
        with open(args.cluster, "rb") as file:
            trusted = Cluster(plain_cluster_file(file.read()))
        with open(args.evidence, "rb") as file:
            if file.peek(len(EXHIBIT_MAGIC)).startswith(EXHIBIT_MAGIC):
                return show_exhibit(Exhibit(file.read(MAX_EXHIBIT + 1), trusted), trusted, args, out)
            bundle = Bundle(file, trusted)
            case = Case(bundle, lambda *entry: out.write(FORMATS[args.format](*entry)))
            report = case.run()
        out.flush()
        write_report(args.report, report)
    except (Refused, OSError) as error:
        print(f"no verdict: {error}", file=sys.stderr)
        return 1
    for f in report["findings"]:
        place = f"{f['first']} to {f['last']}" if "last" in f else f"at {f['first']}"
        if f["kind"] == "open-end" and "count" in f:
            place = f"{f['first']} to {f['first'] + f['count'] - 1}, not yet arrived"
        if "since" in f:
            place += f", from {f['since']} to {f['until']}"
        print(f"{f['kind']}: life {f['life']}, {place}", file=sys.stderr)
    for order in report.get("purges", []):
        is_suspended = order["from_epoch"] == 2**32 - 1
        deed = "suspended a purge of life {life}, which it ordered on" if is_suspended else "purged life {life} from epoch {from_epoch} on, by an order of"
        print(f"The authority has {deed} {{ordered}}.".format(**order), file=sys.stderr)
    for order in report.get("cuts", []):
        print("The authority has let life {life} expire below number {first_seq}, as older than {date}.".format(**order), file=sys.stderr)
    if bundle.brief.from_images:
        print("This was read from images of the servers' disks, which show nothing that was saved after they were taken.", file=sys.stderr)
        print("Whoever holds the images has the servers' keys, so the statements are that holder's word. "
              "So is a witnessed time, unless the host has sealed its receipts in the same epoch.", file=sys.stderr)
    if bundle.brief.is_signer_revoked(trusted):
        print("The authority has revoked the key that signed this evidence.", file=sys.stderr)
    if report.get("signers_verdict") == "unrecorded":
        print("An earlier release wrote this evidence, and may have shown its signer a better or a worse verdict.", file=sys.stderr)
    elif "signers_verdict" in report:
        print(f"The signer of this evidence recorded another verdict: {report['signers_verdict']}.", file=sys.stderr)
    for sentence in case.disclosures.sentences():
        print(sentence, file=sys.stderr)
    print(verdict_line(report, case.has_hole), file=sys.stderr)
    return EXIT[report["verdict"]]


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:], sys.stdout.buffer))
