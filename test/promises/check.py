#!/usr/bin/env python3
"""Checks the promises of docs/promises.md from the outside: real processes, real clients, seeded faults."""

import argparse
import collections
import json
import os
import resource
import shutil
import signal
import sys
import tempfile
import time
import traceback

sys.dont_write_bytecode = True

import record
import selftest
from comparisons import judge
from judge import Verdicts
from long_scenarios import LENGTHS
from scenarios import SCENARIOS, Run
from world import MachineLacks, World

OVERTIME = 600  # seconds that a run may take beyond --seconds, and beyond its waits for servers to be ready

PROMISES = {
    1: "confirmed only on seven receipts", 2: "what is confirmed comes back despite three liars",
    3: "further crashes delay, and never lose", 4: "any four servers can rebuild", 5: "a kill or power cut of all ten loses nothing",
    6: "all ten disks can be replaced in turn", 7: "emit's last line and exit code are true", 8: "what emit accepted outlives exit 75",
    9: "nothing is repeated unless it was sent again", 10: "a followed file resumes exactly",
    11: "no quorum: pushed back, never confirmed", 12: "a refused request adds nothing", 13: "refusals are counted and sealed",
    14: "a flood holds back only itself", 15: "entries come in order", 16: "no false entry, whoever lies", 17: "a number keeps its entry", 18: "holes are named exactly",
    19: "'intact' is true", 20: "an honest host is never 'damaged'", 21: "seven honest servers give the right verdict",
    22: "six servers give 'incomplete'", 23: "exit code, report and output agree", 24: "windows are exact",
    25: "receipts show a cut tail", 26: "not recording is a finding", 27: "hosts and audit are complete and true",
    28: "rebuild --all is right, and resumes", 29: "evidence verifies, unless changed", 30: "no plaintext; three servers give nothing",
    31: "a thief cannot displace the past", 33: "one of two copies stops", 34: "only a good grant reads",
    35: "revocation stops writes and voids nothing", 36: "re-keying loses nothing", 37: "crashes cost no right answer",
    38: "an old disk misleads nobody", 39: "'ready' and the margins are true", 40: "seven honest servers keep saving",
    41: "writes resume after a fault", 42: "servers get ready again", 43: "commands end in time", 44: "nothing crashes",
    46: "a cut takes nothing young or held", 47: "expiry is not damage", 48: "expiry works with three out", 49: "a full disk loses nothing; a purge shows",
    59: "a revocation makes no gap", 60: "a hole that may be filled is shown", 62: "SIGINT and SIGHUP stop cleanly",
    68: "an upgrade under load loses nothing", 75: "what is on hold stays", 80: "search is exact, or names what it missed", 81: "watch shows each host's true state",
    83: "what a frozen host saves is safe", 84: "a cut between two sites stops no writes",
    85: "an exhibit verifies to its lines, unless changed", 86: "an exhibit lists true neighbors only", 87: "three liars prevent no exhibit",
    89: "one of many disks can be replaced", 90: "disks that are away mislead nobody", 91: "drains, swaps and missing flags lose nothing",
    115: "a registrar works with three out", 116: "a stolen registrar replaces no life", 117: "no notice stops a host",
    121: "'absent' and 'retired' are true", 122: "a retirement hides nothing", 123: "a stolen registrar and liars hide nothing",
    135: "tail skips nothing, and invents nothing", 136: "an index changes no answer", 137: "images answer as servers do",
}


def limit_time(world, seconds):
    """Ends a run that hangs. Waits for servers to be ready do not count, since each has its own limit, which promise 42 judges."""
    end = time.monotonic() + seconds

    def look(*_):
        left = end + sum(e["t1"] - e["t0"] for e in list(world.record.events) if e["kind"] == "settle") - time.monotonic()
        if left < 1:
            raise TimeoutError("the run is out of time")
        signal.alarm(int(left))

    signal.signal(signal.SIGALRM, look)
    signal.alarm(seconds)


def play(name, seed, seconds, programs, old=None):
    """Returns the run's folder, its events, and whatever went wrong with the harness itself."""
    folder = tempfile.mkdtemp(prefix=f"promise-check-{name}-{seed}-")
    world = World(os.getcwd(), folder, f"{name} {seed}", old, programs)
    record.Calendar.ahead = 0
    limit_time(world, seconds + LENGTHS.get(name, 0) + OVERTIME)
    try:
        run = Run(world, seconds)
        SCENARIOS[name](run)
        run.finish()
    except (MachineLacks, KeyboardInterrupt, SystemExit):
        world.close()
        shutil.rmtree(folder, ignore_errors=True)
        raise
    except Exception:
        world.errors.append(traceback.format_exc())
    finally:
        signal.alarm(0)
    events = [dict(event) for event in list(world.record.events)]  # as they were before anything is shut down
    world.close()
    for entry in os.scandir(folder):
        if entry.name != "logs":
            shutil.rmtree(entry.path, ignore_errors=True) if entry.is_dir() else os.remove(entry.path)
    return folder, events, world.errors


def totals_of(events):
    totals = collections.Counter(schedules=1)
    for e in events:
        if e["kind"] == "fault":
            node = "server" if e["node"][0] == "s" and e["node"][1:].isdigit() else "relay" if e["node"][1:].isdigit() else "host"
            totals[f"fault: {node} {e['what']}"] += 1
        elif e["kind"] == "rebuild":
            totals.update({"rebuilds": 1, "entries checked": len(e["entries"]), "fault: rebuild paused": int(e["disturbed"])})
        elif e["kind"] == "all":
            totals["fault: rebuild killed"] += e["resumed"]
        elif e["kind"] == "send" and e["answer"] == "saved":
            totals["entries confirmed"] += e["count"]
        elif e["kind"] in ("verify", "audit", "hosts", "status", "theft", "revoke", "expiry", "purge", "watch", "registrar", "impostor",
                           "tail", "seizure", "hold", "indexed"):
            totals[e["kind"]] += 1
    return totals


def show(verdicts, totals):
    for number, title in PROMISES.items():
        complaints, checks = verdicts.broken.get(number, []), verdicts.checks[number]
        state = "BROKEN" if complaints else "held" if checks else "not reached"
        print(f"{number:3} {state:11} {title} ({f'{len(complaints)} of ' if complaints else ''}{checks} checks)")
        for complaint in complaints[:3]:
            print(f"{'':18}{complaint}")
    print(", ".join(f"{name} {count}" for name, count in sorted({**totals, **verdicts.figures}.items()) if count))


def main():
    about = "\n".join(f"  {name:13} {play.__doc__}" for name, play in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"scenarios:\n{about}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenario", help="one name, several with commas, or 'all' (default random, and outage for --self-test)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1, help="of each scenario, with the seeds that follow --seed")
    parser.add_argument("--seconds", type=int, default=40, help="of faults in each run (default 40)")
    parser.add_argument("--programs", metavar="DIR", type=os.path.abspath, default="bin", help="the programs to check (default bin)")
    parser.add_argument("--old", metavar="DIR", type=os.path.abspath, help="the programs of an earlier release, for the scenario 'upgrade'")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs of a run that broke nothing too")
    parser.add_argument("--judge", metavar="RECORD", help="only judge a record that was kept")
    parser.add_argument("--json", metavar="FILE", help="append one line of JSON for each run")
    parser.add_argument("--self-test", action="store_true", help="plant faults in a good record, and see that each is found")
    parser.add_argument("--logs", metavar="FILE", nargs="+", default=[], help="real logs, whose lines some hosts write; give them to --judge too")
    args = parser.parse_args()
    args.scenario = args.scenario or ("outage" if args.self_test else "random")
    for path in args.logs:
        with open(path, "rb") as log:
            record.LOG_LINES += log.read().splitlines()
    names = list(SCENARIOS) if args.scenario == "all" else args.scenario.split(",")
    if unknown := set(names) - set(SCENARIOS):
        parser.error(f"no scenario is called {', '.join(unknown)}")
    if args.judge:
        events = record.load(args.judge)
        if args.self_test:
            return selftest.run(events)
        verdicts = judge(events)
        show(verdicts, totals_of(events))
        return 1 if verdicts.broken else 0
    if not all(os.access(f"{args.programs}/{program}", os.X_OK) for program in ("shardwitness", "swlab")):
        parser.error("run this in the project's root, after 'make build'")
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most, 16384) if most > 0 else 16384, most))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if args.self_test:
        folder, events, errors = play(names[0], args.seed, 0, args.programs)
        shutil.rmtree(folder)
        print(*errors, sep="\n", end="", file=sys.stderr)
        return 2 if errors else selftest.run(events)

    overall, totals, failed, left_out = Verdicts(), collections.Counter(), False, {}
    for seed in range(args.seed, args.seed + args.runs):
        for name in names:
            try:
                folder, events, errors = play(name, seed, args.seconds, args.programs, args.old)
            except MachineLacks as lack:
                print(f"{name} --seed {seed}: LEFT OUT, since {lack}", flush=True)
                left_out[name] = lack
                failed = failed or args.scenario != "all"
                continue
            try:
                verdicts = judge(events)
            except Exception:
                verdicts = Verdicts()
                errors.append(traceback.format_exc())
            record.expected_digest.cache_clear()
            outcome = f"BROKEN {sorted(verdicts.broken)}" if verdicts.broken else "held"
            if errors:
                failed, outcome = True, f"{outcome}, but the HARNESS FAILED:\n{errors[0]}"
            if verdicts.broken or errors or args.keep:
                record.save(events, f"{folder}/record.jsonl.gz")
                outcome += f"; the record and the logs are in {folder}"
            else:
                shutil.rmtree(folder)
            print(f"{name} --seed {seed}: {outcome}", flush=True)
            totals += totals_of(events)
            overall.checks += verdicts.checks
            for number, complaints in verdicts.broken.items():
                overall.broken[number] += [f"{name} {seed}: {complaint}" for complaint in complaints]
            for figure, value in verdicts.figures.items():
                overall.figures[figure] = max(value, overall.figures.get(figure, 0))
            if args.json:
                with open(args.json, "a") as out:
                    print(json.dumps({"scenario": name, "seed": seed, "errors": errors, "totals": totals_of(events), **vars(verdicts)}), file=out)
    show(overall, totals)
    for name, lack in left_out.items():
        print(f"LEFT OUT: {name}, since {lack}. Nothing above shows what it checks: {SCENARIOS[name].__doc__}")
    return 1 if overall.broken else 2 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
