"""Holds what tail, images and an index gave against the clients' record and the plain rebuilds. It also judges legal holds."""

import collections
import math
import re

from judge import CODES, DAMAGE, Judge, Verdicts, brief, ranges
from record import text

Life = tuple[str, int]
FOR_GOOD = DAMAGE | {"expired"}  # the findings after which a tail need not bring an entry


def judge(events: list[dict]) -> Verdicts:
    j = Judge(events)
    j.judge()
    for feed in sorted({e["feed"] for e in j.of["tail"]}):
        check_feed(j, [e for e in j.of["tail"] if e["feed"] == feed and e["t1"]])
    for e in j.of["seizure"]:
        check_seizure(j, e)
    for e in j.of["indexed"]:
        check_indexed_search(j, e)
    for e in j.of["hold"]:
        check_hold(j, e)
    return j.verdicts


# Tail.

def is_named(findings: list[dict], life: Life, number: int) -> bool:
    """A purge takes all the rest of a life, and so may a cut. Such a finding has no last number."""
    return any((f["host"], f["life"]) == life and f["first"] <= number <= (f.get("last") or (math.inf if f["kind"] == "purged" else 0))
               for f in findings)


def check_feed(j: Judge, runs: list[dict]) -> None:
    highest: dict[Life, int] = collections.defaultdict(int)
    settled: dict[Life, int] = {}  # what no later run may repeat
    final_findings: list[dict] = []
    for run in runs:
        name = f"the tail '{run['feed']}' of {j.at(run['t0'])}..{j.at(run['t1'])}"
        false = j.false_lines(run["lines"])
        j.expect([16, 135], not false, f"{name} has the false lines {false[:3]}")
        check_tails_findings(j, name, run)
        final_findings += [f for f in run["findings"] if f["kind"] in FOR_GOOD]
        last, repeated, skipped = dict(settled), [], []
        for host, life_number, number, *_ in run["lines"]:
            life = host, life_number
            if number <= last.get(life, 0):
                repeated.append((life, number))
            skipped += [(life, n) for n in range(highest[life] + 1, number) if not is_named(final_findings, life, n)]
            last[life], highest[life] = number, max(number, highest[life])
        j.expect(135, not repeated, f"{name} repeats {len(repeated)} lines with no kill between, such as {repeated[:3]}")
        j.expect(135, not skipped, f"{name} skips {len(skipped)} lines without a finding, such as {skipped[:3]}")
        if run["ending"] != "SIGKILL":
            settled = last
        if run["ending"]:
            ended_well = not run["ended_by_itself"] and (run["ending"] == "SIGKILL" or run["code"] == 0)
            j.expect(44, ended_well and not run["panic"], f"{name} got {run['ending']}, and ended with {run['code']}: {run['said'][-300:]}")
        elif not j.beyond_margin(run):
            check_has_caught_up(j, name, run, highest, final_findings)


def check_tails_findings(j: Judge, name: str, run: dict) -> None:
    for f in run["findings"]:
        life = f["host"], f["life"]
        if f["kind"] in DAMAGE and not j.beyond_margin(run):
            comes = f["kind"] in ("gap", "altered") and life not in j.stolen and f["first"] in j.streams[life]
            j.expect([20, 135], j.may_be_damaged(life, run["t1"]) and not comes, f"{name} has the false finding {f}")
        if f["kind"] == "expired" and f.get("last"):
            j.expect([47, 135], f["last"] < j.first_kept[life], f"{name} calls more expired than any rebuild: {f}")


def check_has_caught_up(j: Judge, name: str, run: dict, highest: dict[Life, int], findings: list[dict]) -> None:
    lives = {j.life_of(emitter) for emitter in j.emitters}
    listed = [life for life in lives if not j.expired_long_ago(life, run["t1"])]
    lacking = [(life, n) for life in listed for n in range(highest[life] + 1, j.saved_through(life, run["t0"]) + 1) if not is_named(findings, life, n)]
    may_be_damaged = any(j.may_be_damaged(life, run["t1"]) for life in lives)
    has_dead_hosts = any(runs and runs[-1].get("code") != 0 for runs in j.runs.values())  # see promise 21
    codes = [0] + [4] * may_be_damaged + [3] * (has_dead_hosts or not j.calm(run))
    j.expect(135, run["code"] in codes, f"{name} exits with {run['code']}: {run['said'][-300:]}")
    if j.calm(run) or run["code"] == 0:
        j.expect(135, not lacking, f"{name} exits with {run['code']}, and has not written {len(lacking)} saved lines, such as {lacking[:3]}")


# Images.

def as_rebuild(e: dict, host: str) -> dict:
    """Returns one host's part of a seizure, as if it had been rebuilt at the moment of the seizure."""
    kind = f"{len(e['images'])} images, {len(e['spoiled'])} spoiled, of"
    return {**e["hosts"][host], "kind": kind, "host": host, "window": {}, "of_all": None, "t0": e["taken"], "t1": e["t1"]}


def outline(report: dict) -> tuple:
    """Returns what two rebuilds of one stream must have in common."""
    findings = [(f["kind"], f["life"], f["first"], f.get("last")) for f in report["findings"] if f["kind"] != "rejected-share"]
    return report["verdict"], findings, report.get("cuts"), report.get("purges")


def check_seizure(j: Judge, e: dict) -> None:
    name = f"the reading of {len(e['images'])} images of {j.at(e['taken'])}, with {e['spoiled']} spoiled,"
    for command in (e, e["search"], e["listing"]):
        j.expect([44, 137], not command["panic"] and command["code"] is not None, f"{name} panics or hangs: {command['said']}")
    j.expect(137, not e["changed"], f"{name} changes {e['changed'][:3]}")
    if e["remote"]:
        j.expect(137, e["code"] not in (0, 4, 5), f"{name} exits with {e['code']}, although it cannot read the remote store")
        return
    has_all = len(e["images"]) == 10 or e["at_rest"]
    saved = {life[0] for life in j.hosts_that_saved(e["taken"]) if not j.expired_long_ago(life, e["t1"])}
    j.expect(137, not has_all or saved <= set(e["hosts"]), f"{name} leaves out {sorted(saved - set(e['hosts']))}: exit {e['code']}, {e['said'][-300:]}")
    for host in e["hosts"]:
        check_host_of_images(j, e, as_rebuild(e, host), has_all)
    rebuilt = {(host, *entry[:5]) for host, r in e["hosts"].items() for entry in r["entries"]}
    found = {tuple(hit[:6]) for hit in e["search"]["hits"]}
    j.expect(137, found == rebuilt, lambda: f"{name} gives a search and a rebuild that differ in {len(found ^ rebuilt)}, such as {sorted(found ^ rebuilt)[:2]}")
    if len(e["images"]) < 7:
        codes = [e["code"], e["search"]["code"], e["listing"]["code"]]
        j.expect(137, set(codes) <= {CODES["incomplete"], CODES["damaged"]}, f"{name} exits with {codes}")
    elif e["listing"]["code"] == 0:
        rows = {(row["host"], row["life"]): row for row in e["listing"]["answer"]["lives"] or []}
        whole = [life for life in j.hosts_that_saved(e["taken"]) if not j.first_kept[life] and not j.may_be_damaged(life, e["t1"])]
        short = [life for life in whole if life not in rows or rows[life]["last_seq"] < j.saved_through(life, e["taken"])]
        j.expect(137, not short, f"{name} lists less than was saved of {short}")


def check_host_of_images(j: Judge, e: dict, r: dict, has_all: bool) -> None:
    name, report = j.name(r), r["report"]
    j.check_entries(r)
    false = j.false_lines([(r["host"], *entry) for entry in r["entries"]])
    j.expect(137, not false, f"{name} has the false entries {false[:3]}")
    for life in j.lives_of(r["host"]):
        j.check_cuts(r, life)
        got = {entry[1] for entry in r["entries"] if entry[0] == life[1]}
        if has_all or not any(f["kind"] == "unavailable" for f in report["findings"]):
            lacking = j.lacking(r, life, got, e["taken"])
            j.expect(137, not lacking, f"{name} lacks the saved entries {ranges(lacking)} of life {life[1]}: {brief(report)}")
        if not j.may_be_damaged(life, e["t1"]):
            j.expect(137, not any(f["kind"] in DAMAGE and f["life"] == life[1] for f in report["findings"]), f"{name} is {brief(report)}")
        at_seizure = {"t0": e["taken"], "t1": e["taken"]}
        if not report.get("cuts") and any(j.lacks_clean_end(run, at_seizure) for run in j.runs_of(life)):
            j.expect(137, report["verdict"] != "intact", f"{name} is intact, but a run had no clean end")
    for live in (x for x in j.of["rebuild"] if e["at_rest"] and x.get("final") and x["host"] == r["host"] and x["report"]):
        differing = {tuple(entry[:2]) for entry in set(map(tuple, r["entries"])) ^ set(map(tuple, live["entries"]))}
        saved = [(life, n) for life, n in differing if n <= j.saved_through((r["host"], life), e["taken"])]
        is_whole = len(e["images"]) == 10 and not e["spoiled"]
        j.expect(137, not (differing if is_whole else saved), f"{name} and the running servers differ in {len(differing)}, such as {sorted(differing)[:3]}")
        if is_whole or len(e["images"]) - len(e["spoiled"]) >= 7 and live["report"]["verdict"] == "intact":
            j.expect(137, outline(report) == outline(live["report"]), f"{name} is {outline(report)}, and from running servers {outline(live['report'])}")


# The index.

def check_indexed_search(j: Judge, e: dict) -> None:
    plain, indexed = e["plain"], e["indexed"]
    name = f"the search at {j.at(e['t0'])} ({e['why']}) for {e['patterns']} with an index"
    j.expect(44, not indexed["panic"], f"{name} panics: {indexed['said']}")
    j.expect(136, indexed["code"] == plain["code"], f"{name} exits with {indexed['code']}, and without with {plain['code']}: {indexed['said'][-300:]}")
    j.expect(136, indexed["hits"] == plain["hits"], f"{name} has {len(indexed['hits'])} hits, and without {len(plain['hits'])}")
    if not indexed["report"] or not plain["report"]:
        j.expect(136, False, f"{name} or without has no report: {indexed['said'][-300:]} {plain['said'][-300:]}")
        return
    spots, wanted = (x["report"]["blind_spots"] or [] for x in (indexed, plain))
    added, left_out = [s for s in spots if s not in wanted], [s for s in wanted if s not in spots]
    j.expect(136, spots == wanted, f"{name} adds the blind spots {added[:2]}, and lacks {left_out[:2]}")
    word = re.compile(rb"(?<!\w)(%s)(?!\w)" % b"|".join(re.escape(pattern.encode()) for pattern in e["patterns"]))
    got, named = {tuple(hit[:3]) for hit in indexed["hits"]}, {(spot["host"], spot["kind"]) for spot in spots}
    lacking = [(*life, n) for life, stream in j.streams.items() for n, entry in stream.items()
               if e["since"] + 1e-6 < entry[5] < e["until"] - 1e-6 and n <= j.saved_through(life, e["t0"]) and (*life, n) not in got
               and not j.is_said_to_be_gone(e, life, n, named) and word.search(text(*entry[2:4]))]
    j.expect(136, not lacking and not j.false_lines(indexed["hits"]), f"{name} has a false hit, or lacks {lacking[:3]}")
    j.verdicts.figures["most entries that an index spared"] = max(
        j.verdicts.figures.get("most entries that an index spared", 0), indexed["report"]["index"]["entries_unread"])


# Legal holds.

def check_hold(j: Judge, hold: dict) -> None:
    """From the time at which a hold is in force to its release, all must come back that no earlier order had erased."""
    if not hold["t1"]:
        return
    host = hold["host"]
    whole = [r for r in j.of["rebuild"] if r["host"] == host and r["report"] and not r["window"] and not j.beyond_margin(r)]
    answers = [(r, j.calm(r) or r.get("has_four_holders")) for r in whole]
    answers += [(as_rebuild(e, host), True) for e in j.of["seizure"] if host in e["hosts"] and len(e["images"]) == 10 and not e["remote"]]
    for r, must_have_all in answers:
        if not hold["t1"] < r["t0"] < r["t1"] < (hold["released"] or math.inf):
            continue
        for life in j.lives_of(host):
            got = {entry[1] for entry in r["entries"] if entry[0] == life[1]}
            first = hold["first_kept"].get(str(life[1]), 1)
            lacking = [n for n in range(first, j.saved_through(life, r["t0"]) + 1) if n not in got]
            says_so = any(f["kind"] == "unavailable" for f in r["report"]["findings"])
            j.expect([46, 75], not lacking or says_so and not must_have_all,
                     f"{j.name(r)} lacks {ranges(lacking)} of life {life[1]}, on hold ({hold['how']}) since {j.at(hold['t1'])}: {brief(r['report'])}")
