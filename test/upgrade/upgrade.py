"""upgrade.py OLD_BIN [BRIDGE_BIN] NEW_BIN: exits 0 only if all that the old programs wrote is whole under the new ones.

Two clusters run side by side. 'cold' is stopped, and its stores, spools, authority and bundles are opened by the new programs.
Its stores are first read four at a time, so that repair cannot hide one that was thrown away. 'rolling' is upgraded under load, with one pause in saving.
A release from before 42feac1f first goes node by node to the programs of 42feac1f, which BRIDGE_BIN has.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from rig import Host, Node, Relay, Rig, Server, each, now, text, until

LONGEST_PAUSE = 60  # seconds, by promise 68


def stamp(t):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t))


def ready(r, servers):
    if not until(lambda: all(x["state"] == "ready" for s, x in zip(r.servers, r.status()["servers"]) if s in servers), 30, 0.1):
        r.fail("ready", r.states() + servers[0].tail())


def await_all_ten(r: Rig) -> None:
    """Waits until each server holds what was saved before now. Only then need any four of them give it."""
    mark = now() + 0.3
    assert until(
        lambda: all(x["state"] == "ready" and now() - x["seconds_since_compared"] > mark for x in r.status()["servers"]),
        15,
        0.2,
    )


def expect(r, host, result, code):
    if result[0] != code:
        r.fail("emit", f"{host.name}: {result}, not exit code {code}: {host.tail()}")


def facts(report):
    """What a report says, less its wording."""
    return (
        report["verdict"],
        report["entries"],
        sorted(
            (f["kind"], f.get("life", 0), f.get("first", 0), f.get("last", 0))
            for f in report.get("findings") or []
            if f["kind"] != "rejected-share"
        ),
    )


def make_bundle(r, host, *flags):
    path = tempfile.mktemp(dir=r.top, prefix=host.name + "-")
    done = r.sw("rebuild", *r.reader, host.name, "--evidence", path, "--report", path + ".json", *flags)
    assert done.stdout, f"an empty bundle of {host.name} {flags}: {done.stderr}"
    return path, flags, done.returncode, done.stdout, facts(json.load(open(path + ".json")))


def parsed(lines):
    return [json.loads(line) for line in lines.splitlines()]


def without_new_fields(lines, old_lines):
    """An old program leaves out the sources that a new emitter has sealed."""
    known = {field for entry in parsed(old_lines) for field in entry}
    added = {"source", "sender"} - known
    return [{field: value for field, value in entry.items() if field not in added} for entry in parsed(lines)]


def verify_bundle(r, path, flags, code, entries, said):
    done = r.sw("verify", "--cluster", r.cluster, path, "--report", path + ".new.json", bin=NEW)
    says = facts(json.load(open(path + ".new.json"))) if os.path.exists(path + ".new.json") else None
    if (done.returncode, without_new_fields(done.stdout, entries), says) != (code, parsed(entries), said):
        r.fail(
            "bundle", f"{os.path.basename(path)} {flags}: was {code} {said}, is {done.returncode} {says}: {done.stderr[-300:]}"
        )


def has_agreement(r: Rig) -> bool:
    return '"agreement"' in open(r.cluster).read()


def contents(lines: bytes) -> list[tuple]:
    """All that the host has sealed of some entries, whether they are valid or apart."""
    entries = [{field.removeprefix("claimed_"): value for field, value in entry.items()} for entry in parsed(lines)]
    return [(e["life"], e["seq"], e["datetime"], e["message"], e.get("message_base64")) for e in entries]


def rebuild_with_apart(r: Rig, host: Host) -> tuple[list[tuple], list[tuple]]:
    """Returns the valid entries, and those that come apart."""
    path = tempfile.mktemp(dir=r.top, suffix=".apart")
    done = r.sw("rebuild", *r.reader, host.name, "--patience", "5s", "--apart", path)
    return contents(done.stdout), contents(open(path, "rb").read())


def cold(r):
    names = "clean expired purged crashed gave-up killed-unsaved follower".split()
    clean, expired, purged, crashed, gave_up, killed, follower = r.hosts = [
        Host(r, i, name).enroll() for i, name in enumerate(names)
    ]
    followed, authority, trouble = f"{r.top}/followed.log", ["--authority", f"{r.lab}/authority"], f"{r.top}/trouble"
    follower.flags = ["--follow", followed]

    def append(count):
        first = len(follower.sent["file"])
        follower.sent["file"] += [now()] * count
        with open(followed, "ab") as f:
            f.writelines(text(follower.name, "file", first + i) + b"\n" for i in range(count))

    def sign(*orders):
        for order in orders:
            r.sw(order[0], *authority, *order[1:], check=True)
        r.sw("publish", "--cluster", f"{r.lab}/authority/cluster.json", *r.reader[2:], check=True)
        shutil.copy(f"{r.lab}/authority/cluster.json", r.cluster)

    def set_clocks(days):
        with open(trouble + ".tmp", "w") as f:
            json.dump({"clock_offset_ns": days * 86400 * 10**9}, f)
        os.rename(trouble + ".tmp", trouble)

    set_clocks(-10)  # for what is to expire
    for s in r.servers:
        s.launch(
            [
                f"{OLD}/swlab",
                "troubled",
                "--trouble",
                trouble,
                "--cluster",
                r.cluster,
                "--identity",
                f"{s.folder}/identity",
                "--data",
                s.data,
            ]
        )
    r.start(load=False)
    expect(r, expired, expired.pipe(300), 0)
    expect(r, expired, expired.pipe(10), 0)  # the last old epoch stays
    set_clocks(-5)
    time.sleep(0.5)
    sign(["retain", 1, "--yes"])
    r.sw("expire", "ask", *r.reader, "--date", stamp(now() - 7 * 86400), "--out", f"{r.top}/answers", check=True)
    flags = ["--by-servers-dates"] if b"--by-servers-dates" in r.sw("expire", "sign", "--help").stdout else []  # e74b3cf8 needs none
    r.sw("expire", "sign", *authority, f"{r.top}/answers", "--out", f"{r.top}/cuts", "--yes", *flags, check=True)
    r.sw("expire", "publish", *r.reader, f"{r.top}/cuts", check=True)
    each(Server.kill, r.servers)
    each(Server.start, r.servers)
    ready(r, r.servers)
    began = now()
    append(200)
    follower.start()
    r.load([crashed, killed])
    for _ in range(2):
        each(lambda h: expect(r, h, h.pipe(1500), 0), [clean, expired, purged, gave_up])
    expect(r, clean, clean.pipe(2, size=1_000_000), 0)
    sign(
        ["hold", "case", "--hosts", "clean", "--yes"],
        ["revoke", "host", "purged", "--life", 1],
        ["purge", "purged", "--life", 1, "--from-epoch", 2, "--yes"],
    )
    purged.confirmed.clear()
    expired.confirmed["stdin"] = {n: t for n, t in expired.confirmed["stdin"].items() if n >= 300}
    crashed.kill()
    crashed.loading, killed.rate = False, 0
    assert follower.stop() == 0
    append(200)
    await_all_ten(r)
    for s in r.servers[::2]:  # these get segments, and the others keep a log
        s.stop()
        s.start()
    ready(r, r.servers)
    bundles = each(
        lambda a: make_bundle(r, *a),
        [[h] for h in r.hosts]
        + [
            [clean, "--from", 700, "--to", 2100],
            [clean, "--receipts", f"{clean.folder}/receipts.pem"],
            [crashed, "--since", stamp(began - 1), "--until", stamp(now())],
        ],
    )
    before = {h: b for h, b in zip(r.hosts, bundles)}
    assert [any(f[0] == h.name for f in before[h][4][2]) for h in (expired, purged)] == [True, True], (
        "nothing was cut or purged",
        before[expired][4],
        before[purged][4],
    )

    await_all_ten(r)  # 'killed-unsaved' still writes by HTTP, and the last batches in its bundle may be on only seven
    each(Server.stop, r.servers[:4])
    killed.rate = 500
    time.sleep(0.5)
    spooled, killed.rate = len(killed.sent["relp"]), 0
    expect(r, gave_up, result := gave_up.pipe(2000, "--timeout", "2s"), 75)
    assert result[1]["accepted"] == 2000 and result[1]["saved"] == 0 and spooled > len(killed.confirmed["relp"]), (
        "nothing is unsaved"
    )
    killed.kill()
    killed.loading = False
    each(Node.kill, r.servers + r.relays)

    r.say("the old programs have ended")
    r.bin = NEW
    for node in r.nodes:
        node.bin = NEW
    each(lambda b: verify_bundle(r, *b), bundles)
    had_agreement = has_agreement(r)

    def same_entries(h, label):
        """Unmarked entries come apart from four servers, and so does the one epoch that the purge has left."""
        valid, apart = rebuild_with_apart(r, h)
        got, others = (valid, apart) if had_agreement else (apart, valid)
        want = contents(before[h][3])
        is_complete = h in (expired, purged)  # the others may have saved more since
        if others or (got if is_complete else got[: len(want)]) != want:
            r.fail("store", f"{h.name} {label}: {len(valid)} entries are valid and {len(apart)} apart, and {len(want)} were valid")

    for four in (r.servers[:4], r.servers[4:8], r.servers[6:]):
        each(Server.kill, [s for s in r.servers if s not in four])
        each(Server.start, four)
        if not until(lambda: all(s.listens() for s in four), 10):
            return r.fail("store", four[0].tail())
        each(lambda h: same_entries(h, f"from {[s.name for s in four]}"), r.hosts)
    each(lambda n: n.start(), r.servers + r.relays)
    ready(r, r.servers)
    sign(["release", "case", "--yes"])
    switch_to_agreement(r)  # while the spools still have unmarked epochs to save
    r.hosts.append(Host(r, len(r.hosts), "newcomer").enroll())
    follower.start()
    each(lambda h: expect(r, h, h.pipe(100), 0), [h for h in r.hosts if h not in (purged, follower)])
    until(follower.listens, 10)
    time.sleep(0.5)
    expect(r, follower, [follower.stop()], 0)
    follower.confirmed["file"] = dict.fromkeys(range(400), now())
    killed.confirmed["relp"] = dict.fromkeys(range(spooled), now())
    r.hosts.remove(purged)
    each(lambda h: r.rebuild(h, "open" if h.crashed else "intact", label="after the upgrade"), r.hosts)
    same_entries(purged, "from all")


def switch_to_agreement(r):
    """It changes nothing in a cluster that has agreement."""
    r.sw("switch-to-agreement", "--authority", f"{r.lab}/authority", "--yes", check=True)
    r.sw("publish", "--cluster", f"{r.lab}/authority/cluster.json", *r.reader[2:], check=True)
    shutil.copy(f"{r.lab}/authority/cluster.json", r.cluster)


def replace_programs(r: Rig, node: Node, programs: str, is_killed: bool) -> None:
    if is_killed:
        node.kill()
    elif code := node.stop():
        r.fail("stop", f"{node.name}: {code}: {node.tail()}")
    node.bin = programs
    node.start()


def upgrade_in_turn(r: Rig, nodes: list[Node], programs: str) -> None:
    for i, node in enumerate(nodes):
        replace_programs(r, node, programs, is_killed=i % 2 == 1)
        ready(r, [node]) if node in r.servers else until(node.listens, 10)
        time.sleep(0.3)


def read_half_way(r: Rig, programs: str, bundles: list) -> None:
    """Investigators of both releases read from servers of both."""
    bundles.append(make_bundle(r, r.hosts[1]))
    each(
        lambda a: r.rebuild(a[0], "open incomplete", bin=a[1], label="half way"),
        [(h, b) for h in r.hosts for b in (r.bin, programs)],
    )


def roll_to(r: Rig, programs: str, bundles: list) -> None:
    """Upgrades one node after another."""
    upgrade_in_turn(r, r.servers[:5] + r.relays[:1] + r.hosts[:2] + r.servers[5:6], programs)
    read_half_way(r, programs, bundles)
    upgrade_in_turn(r, r.servers[6:], programs)
    r.recover("the upgrade of the last server", patience=30)  # some hosts and relays have yet to follow
    upgrade_in_turn(r, r.hosts[2:3] + r.relays[1:] + r.hosts[3:], programs)
    r.bin = programs
    r.recover("the upgrade", patience=30)


def pause_for(r: Rig, programs: str, bundles: list) -> None:
    """Takes the runbook's steps. Servers of 42feac1f count no later one's echoes, so saving pauses once."""
    upgrade_in_turn(r, r.servers[:3], programs)
    r.recover("the upgrade of three servers", patience=30)
    read_half_way(r, programs, bundles)

    began = now()
    rest = r.servers[3:] + r.relays
    each(lambda node: replace_programs(r, node, programs, is_killed=rest.index(node) % 2 == 1), rest)
    r.bin = programs
    r.recover("the upgrade of the other servers and the relays", limit=LONGEST_PAUSE, patience=LONGEST_PAUSE)
    paused = now() - began
    r.say(f"all hosts were saved promptly again after {paused:.1f} s")
    if paused > LONGEST_PAUSE:
        r.fail(68, f"saving paused for {paused:.0f} s")

    upgrade_in_turn(r, r.hosts[:2], programs)
    each(Node.kill, r.relays)
    r.say(f"without relays, old and new hosts went direct within {r.recover('the death of all relays', patience=60)} s")
    each(Relay.start, r.relays)
    upgrade_in_turn(r, r.hosts[2:], programs)
    r.recover("the upgrade", patience=30)


def rolling(r):
    for h in r.hosts:
        h.rate = 150
    r.start()
    time.sleep(1)
    had_agreement = has_agreement(r)
    bundles = [make_bundle(r, r.hosts[0])]
    for programs in BRIDGE:
        roll_to(r, programs, bundles)
        switch_to_agreement(r)
        r.recover("the switch to agreement", patience=30)
    pause_for(r, NEW, bundles)
    time.sleep(3)
    r.say(
        "all are upgraded; the slowest confirmation took %.2f s"
        % max(t - h.sent["relp"][n] for h in r.hosts for n, t in list(h.confirmed["relp"].items()))
    )
    r.stop_hosts()
    each(lambda b: verify_bundle(r, *b), bundles)
    r.settle(40)
    reports = each(lambda h: r.rebuild(h, "open" if h.crashed else "intact", label="after the upgrade"), r.hosts)
    each(Server.kill, r.servers[:3] + r.servers[7:])
    if had_agreement:
        each(lambda h: r.rebuild(h, "incomplete", "--patience", "5s", label="from four"), r.hosts)
        return
    for h, report in zip(r.hosts, reports):
        valid, apart = rebuild_with_apart(r, h)
        if not apart or apart + valid != contents(report["output"]):
            r.fail("store", f"{h.name} from four: {len(valid)} entries are valid and {len(apart)} apart, of {report['entries']}")


PARTS = ("cold", "rolling")
part = sys.argv.pop() if sys.argv[-1] in PARTS else None
if len(sys.argv) not in (3, 4):
    sys.exit(__doc__)
OLD, *BRIDGE, NEW = map(os.path.abspath, sys.argv[1:])
if not part:
    codes = [p.wait() for p in [subprocess.Popen([sys.executable, "-B", *sys.argv, part]) for part in PARTS]]
    print("NOT WHOLE, or the check itself failed" if any(codes) else "everything is whole")
    sys.exit(any(codes))
with Rig(part, hosts=4 * (part == "rolling"), relays=3, bin=OLD) as rig:
    globals()[part](rig)
    if died := {n.name: n.exits[:3] for n in rig.nodes if n.exits}:
        rig.fail(44, f"ended by themselves: {died}")
