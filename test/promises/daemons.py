#!/usr/bin/env python3
"""Has the real rsyslog, logrotate, journald and OpenTelemetry Collector feed emitters under kills and outages.

Each line that is not rebuilt must have a finding near its place, and a file or a journal may repeat lines only with one.
"""

import argparse
import collections
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True

import faults as do
from investigators import read_json
from judge import ranges, seconds
from scenarios import Run
from world import HarnessError, Process, World, until

LINE = re.compile(r"line-(\d+)-end")
RATE = 200  # lines a second from each source
NEAR = 2 * RATE  # entries by which a finding may lie beside its gap
LOSSES = {"lost", "cut", "dropped", "refused"}


class Source:
    """A host with one input, a writer of numbered lines, and something that disturbs the daemons now and then."""

    may_repeat = may_forget = False

    def __init__(self, world, name):
        self.world, self.name, self.folder = world, name, f"{world.folder}/{name}"
        self.dice, self.times, self.restarts = random.Random(f"{world.seed} {name}"), [], []
        os.mkdir(self.folder)
        self.emitter = world.enroll(name, [], flags=["--buffer", "1MiB"])

    def put(self, name, text):
        with open(f"{self.folder}/{name}", "w") as f:
            f.write(text)
        return f.name

    def launch(self, *args, **files):
        with open(f"{self.world.logs}/{self.name}-daemon.log", "ab") as log:
            return Process(self.world, None, args, stdout=log, stderr=log, **files)

    def write_on(self):
        while self.world.loading:
            for _ in range(RATE // 20):
                self.write(f"line-{len(self.times)}-end {'x' * self.dice.randrange(400)}\n".encode())
                self.times.append(time.time())
            time.sleep(0.05)

    def disturb_on(self):
        dice = random.Random(f"{self.world.seed} {self.name} troubles")
        while self.world.loading:
            self.disturb(dice)
            time.sleep(dice.uniform(1, 6))

    def written(self):
        return set(range(len(self.times)))


class Rsyslog(Source):
    """Forwards by RELP, as docs/inputs.md has it, and is restarted. Its own copy in a file says what it took in."""

    may_repeat = True
    may_forget = True

    def start(self):
        self.emitter.flags += ["--relp", f"{self.world.address}:{self.emitter.ports['relp']}"]
        self.start_daemon(f'''module(load="omrelp")
            action(type="omrelp" target="{self.world.address}" port="{self.emitter.ports['relp']}" windowSize="4096" timeout="604800"
                   action.resumeRetryCount="-1" queue.type="LinkedList" queue.size="50000"
                   queue.filename="shardwitness" queue.saveOnShutdown="on" queue.timeoutShutdown="30000")''')

    def start_daemon(self, action):
        config = self.put("rsyslog.conf", f'''global(workDirectory="{self.folder}")
            module(load="imuxsock" SysSock.Use="off")
            input(type="imuxsock" Socket="{self.folder}/socket")
            action(type="omfile" file="{self.folder}/taken")
            {action}\n''')
        self.command = ["rsyslogd", "-n", "-f", config, "-i", f"{self.folder}/pid"]
        self.daemon = self.launch(*self.command)

    def write(self, line):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as s:
            try:
                s.sendto(b"<14>app: " + line, f"{self.folder}/socket")
            except OSError:
                pass  # The daemon is not running.

    def disturb(self, dice):
        if self.name.endswith("restarted") and dice.random() < 0.25:
            self.restarts.append(time.time())
            self.daemon.end(signal.SIGTERM, 120)
            self.daemon = self.launch(*self.command)

    def written(self):
        with open(f"{self.folder}/taken") as f:
            return {int(n) for n in LINE.findall(f.read())}


class Rotated(Source):
    """A log that logrotate copies and truncates under its writer."""

    def start(self, rules="copytruncate"):
        os.mkdir(f"{self.folder}/logs")
        self.log = self.put("logs/app.log", "")
        self.rules = self.put("rules", f"{self.log} {{\nrotate 500\ncompress\ndelaycompress\n{rules}\n}}\n")
        self.emitter.flags += ["--follow", f"{self.folder}/logs/*.log" if self.name == "dated" else self.log]

    def write(self, line):
        with open(self.log, "ab") as f:
            f.write(line)

    def disturb(self, dice):
        self.world.tool("logrotate", "--force", "--state", f"{self.folder}/state", self.rules)


class Renamed(Rotated, Rsyslog):
    """A log of rsyslog's that logrotate renames, by number or by date."""

    may_repeat, may_forget, write = False, False, Rsyslog.write

    def start(self):
        dated = "dateext\ndateformat -%Y%m%d-%s\n" if self.name == "dated" else ""
        super().start(f"{dated}create\npostrotate\nkill -HUP $(cat {self.folder}/pid)\nendscript")
        self.start_daemon(f'action(type="omfile" file="{self.log}")')


class Journald(Source):
    """A journald with /run and /var/log of its own. It rotates and flushes, and is either killed or vacuumed."""

    def start(self):
        config = self.put("journald.conf", "[Journal]\nReadKMsg=no\nAudit=\nForwardToWall=no\nRateLimitBurst=0\nSystemMaxUse=2G\nSystemMaxFiles=1000\n")
        holder = self.launch("unshare", "--mount", "sh", "-c", f"""mount -t tmpfs run /run && mount -t tmpfs log /var/log &&
            mkdir -p /run/systemd/journald.conf.d /run/systemd/journal /run/log/journal /var/log/journal &&
            cp {config} /run/systemd/journald.conf.d && touch {self.folder}/mounted && exec sleep 3000""")
        if not until(lambda: os.path.exists(f"{self.folder}/mounted"), 30):
            raise HarnessError("a journald of our own needs root and 'unshare --mount'")
        self.inside, self.root = ["nsenter", "--mount", "--target", holder.popen.pid], f"/proc/{holder.popen.pid}/root"
        self.emitter.program = self.inside + self.emitter.program
        self.emitter.flags += ["--journal"]
        self.start_daemon()

    def journalctl(self, *args):
        return self.world.tool(*self.inside, "journalctl", *args, check=False)

    def start_daemon(self):
        self.daemon = self.launch(*self.inside, "unshare", "--net", "env", "SYSTEMD_LOG_TARGET=null", "/lib/systemd/systemd-journald")
        until(lambda: self.journalctl("--flush")[0] == 0, 60)

    def write(self, line):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as s:
            try:
                s.sendto(b"MESSAGE=" + line, f"{self.root}/run/systemd/journal/socket")
            except OSError:
                pass  # The daemon is not running.

    def disturb(self, dice):
        if dice.random() < 0.6:
            self.journalctl(dice.choice(["--rotate", "--rotate", "--relinquish-var", "--flush", "--flush"]))
        elif self.name.endswith("vacuumed"):
            self.journalctl("--rotate", "--vacuum-files=1")
        else:
            self.daemon.end(dice.choice([signal.SIGKILL, signal.SIGTERM]))
            self.start_daemon()

    def written(self):
        if self.name.endswith("vacuumed"):
            return super().written()
        return {int(n) for n in LINE.findall(self.journalctl("--merge", "--output=cat")[1])}


class Collector(Source):
    """Reads a file and sends it by OTLP, with the settings of docs/inputs.md."""

    may_repeat, write = True, Rotated.write

    def start(self, program):
        address, self.log = f"{self.world.address}:{self.emitter.ports['otlp']}", self.put("app.log", "")
        retries = {"enabled": True, "max_elapsed_time": 0}
        self.emitter.flags += ["--otlp", address]
        self.command = [program, "--config", self.put("config.yaml", json.dumps({
            "extensions": {"file_storage": {"directory": self.folder}},
            "receivers": {"file_log": {"include": [self.log], "start_at": "beginning", "storage": "file_storage", "retry_on_failure": retries}},
            "exporters": {"otlp_http": {"endpoint": f"http://{address}", "encoding": self.dice.choice(["proto", "json"]), "retry_on_failure": retries,
                                        "sending_queue": {"storage": "file_storage", "block_on_overflow": True}}},
            "service": {"telemetry": {"metrics": {"level": "none"}}, "extensions": ["file_storage"],
                        "pipelines": {"logs": {"receivers": ["file_log"], "exporters": ["otlp_http"]}}}}))]
        self.daemon = self.launch(*self.command)

    def disturb(self, dice):
        if dice.random() < 0.15:
            self.daemon.end(signal.SIGTERM, 120)
            self.daemon = self.launch(*self.command)


def rebuild(run, source):
    """Returns the numbers of the entries that hold each line, and the report."""
    folder, places = run.readers.scratch(), collections.defaultdict(list)
    run.readers.ask(folder, "rebuild", source.name, "--report", f"{folder}/report.json")
    with open(f"{folder}/out") as lines:
        for entry in map(json.loads, lines):
            for n in set(LINE.findall(entry["message"])):
                places[int(n)].append(entry["seq"])
    report = read_json(shutil.copy(f"{folder}/report.json", f"{run.world.logs}/{source.name}.json"))
    shutil.rmtree(folder)
    return places, report


def judge(source, places, report):
    """Prints what became of a source's lines, and returns whether the promise held."""
    written, findings = source.written(), report["findings"]
    notes = [(f["first"], f.get("last") or f["first"]) for f in findings if f.get("trouble", f["kind"]) in LOSSES]
    # A sender with a queue on its disk keeps no order. So what it forgets must be from a time in which the input is reported as unread.
    unread = [(seconds(f["since"]), seconds(f["until"])) for f in findings if source.may_forget and f.get("trouble") == "unreadable"]
    # inputs.md: if it ends while the emitter is down, that stop is the only finding.
    stops = [(seconds(f["since"]), seconds(f["until"])) for f in findings if f["kind"] in ("stopped", "open-end") and "until" in f]
    unread += [(since, end) for since, end in stops if any(since <= t <= end for t in source.restarts)]
    missing, unnamed, gap, before = written - set(places), [], [], 0
    for n in sorted(written) + [None]:
        if n in missing:
            gap.append(n)
            continue
        after = report["entries"] if n is None else places[n][0]
        if gap and not any(first - NEAR <= max(before, after) and min(before, after) <= last + NEAR for first, last in notes):
            unnamed += [line for line in gap if not any(since <= source.times[line] <= end for since, end in unread)]
        gap, before = [], after
    repeated = [n for n, at in places.items() if len(at) > 1]
    held = written and not unnamed and (not repeated or source.may_repeat or notes) and report["verdict"] in ("intact", "open")
    kinds = dict(collections.Counter(f.get("trouble", f["kind"]) for f in findings))
    print(f"{'held' if held else 'BROKEN':7}{source.name}: {len(written)} lines, {len(repeated)} repeated, {len(missing)} missing [{ranges(missing)}], "
          f"{len(unnamed)} without a finding [{ranges(unnamed)}]; {report['verdict']} {kinds}", flush=True)
    return bool(held)


def play(w, length, collector):
    r = Run(w, length)
    w.start(relays=0)
    r.servers, r.relays = w.servers, w.relays
    kinds = {"rsyslog": Rsyslog, "rsyslog-restarted": Rsyslog, "copied": Rotated, "renamed": Renamed, "dated": Renamed,
             "journal-killed": Journald, "journal-vacuumed": Journald}
    sources = [kind(w, name) for name, kind in kinds.items()]
    for source in sources:
        source.start()
    if collector:
        sources.append(Collector(w, "collector"))
        sources[-1].start(collector)
    for source in sources:
        source.emitter.begin()
    threads = [w.thread(source.write_on) for source in sources]
    if not until(lambda: all(source.emitter.has_saved() and rebuild(r, source)[0] for source in sources), 120, 1):
        raise HarnessError("the hosts did not start")
    threads += [w.thread(source.disturb_on) for source in sources]
    crashes = {"host kill": 6, "host stop": 2, "host pause": 1, "server kill": 2}
    r.storm(length / 3, crashes, gap=0.6)
    with r.on(do.kill, r.some_servers(r.dice.choice([4, 10]))):
        r.storm(length / 3, {"host kill": 4, "host stop": 1}, gap=1.5)
    r.storm(length / 3, crashes, gap=0.6)
    time.sleep(3)
    w.loading = False
    for thread in threads:
        thread.join()
    results = []

    def finish(source):
        patience = 120 if source.may_repeat else 10  # A daemon waits ever longer before it calls again.
        until(lambda: source.written() <= set(rebuild(r, source)[0]), patience, 3)
        until(lambda: max(source.written()) in rebuild(r, source)[0], 60, 3)
        source.emitter.stop()
        results.append(judge(source, *rebuild(r, source)))

    for thread in [w.thread(finish, source) for source in sources]:
        thread.join()
    print(dict(collections.Counter(f"{'host' if '.' in f['node'] else 'server'} {f['what']}" for f in r.faults.events)))
    return all(results)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=75, help="of faults (default 75)")
    parser.add_argument("--collector", metavar="PROGRAM", help="the Collector, with file_log and file_storage; without it that source is left out")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = tempfile.mkdtemp(prefix=f"promise-daemons-{args.seed}-")
    world, held = World(os.getcwd(), folder, f"daemons {args.seed}"), False
    try:
        held = play(world, args.seconds, args.collector)
    finally:
        world.close()
        if held and not world.errors:
            shutil.rmtree(folder)
        else:
            print(*world.errors, f"All files are in {folder}", sep="\n")
    return 2 if world.errors else 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
