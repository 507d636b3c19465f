"""A small black-box rig for upgrade.py: every node is a process, with real RELP and HTTP clients.

Each node has the programs of one release, so that a cluster can be upgraded node by node.
With KEEP in the environment, the nodes' logs are copied to that folder.
"""

import collections
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

SITE = [0, 0, 0, 0, 1, 1, 1, 2, 2, 2]
now = time.time


def until(condition, seconds, every=0.05):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(every)
    return result


def each(work, things, at_once=16):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, things))


def spawn(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def text(host, client, n, size=300):
    head = f"{host} {client} {n} {size} ".encode()
    return head + hashlib.shake_128(head).hexdigest(max(1, (size - len(head)) // 2)).encode()


class Node:
    def __init__(self, rig, name, site, folder, port):
        self.rig, self.name, self.site, self.folder, self.port = rig, name, site, folder, port
        self.bin, self.flags, self.process, self.exits, self.wanted = rig.bin, [], None, [], False
        self.lock = threading.RLock()
        self.log = f"{rig.top}/logs/{name}.log"
        rig.nodes.append(self)

    def launch(self, args):
        with self.lock, open(self.log, "ab") as log:
            if not self.alive():
                self.process = subprocess.Popen([str(a) for a in args], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.wanted = True

    def common(self):
        return ["--cluster", self.rig.cluster, *self.flags]

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def listens(self):
        with socket.socket() as s:
            return s.connect_ex((self.rig.address, self.port)) == 0

    def end(self, how, seconds=120):
        with self.lock:
            self.wanted = False
        if self.process:
            self.process.send_signal(how)
            return self.process.wait(seconds)

    def kill(self):
        return self.end(signal.SIGKILL)

    def stop(self):
        return self.end(signal.SIGTERM)

    def tail(self, n=500):
        return open(self.log, errors="replace").read()[-n:]


class Server(Node):
    def __init__(self, rig, i):
        super().__init__(rig, f"s{i}", SITE[i], f"{rig.lab}/servers/{i}", 7400 + i)
        self.data = f"{self.folder}/data"

    def start(self):
        self.launch(
            [f"{self.bin}/shardwitness", "serve", "--identity", f"{self.folder}/identity", "--data", self.data, *self.common()]
        )


class Relay(Node):
    def __init__(self, rig, i):
        super().__init__(rig, f"r{i}", i % 3, f"{rig.lab}/relays/{i}", 7600 + i)

    def start(self):
        self.launch([f"{self.bin}/shardwitness", "relay", "--identity", f"{self.folder}/identity", *self.common()])


class Host(Node):
    """Its clients never send an entry twice, so no entry may come back twice."""

    def __init__(self, rig, i, name=None):
        name = name or f"h{i}"
        super().__init__(rig, name, i % 3, f"{rig.lab}/hosts/{name}", 9000 + 2 * i)
        self.sent = collections.defaultdict(list)  # client: the time at which each entry was sent
        self.confirmed = collections.defaultdict(dict)  # client: {n: time}
        self.rejected, self.unanswered, self.answers, self.numbers = set(), set(), collections.Counter(), {}
        self.rate, self.size, self.crashed, self.loading = 50, 300, False, True

    def enroll(self):
        r = self.rig
        for args, out in (
            (["keygen", "host", self.name, "--identity", self.folder], ".json"),
            (["enroll", "--authority", f"{r.lab}/authority", self.folder + ".json"], ".pem"),
            (["install", "--cluster", r.cluster, "--identity", self.folder, self.folder + ".pem"], ".out"),
        ):
            with open(self.folder + out, "wb") as f:
                f.write(r.sw(*args, check=True).stdout)
        return self

    def command(self):
        return [
            f"{self.bin}/shardwitness",
            "emit",
            "--identity",
            self.folder,
            *(["--site", f"site-{self.site}"] if self.rig.relays else []),
            *self.common(),
        ]

    def start(self):
        self.launch(
            [*self.command(), "--relp", f"{self.rig.address}:{self.port}", "--http", f"{self.rig.address}:{self.port + 1}"]
        )

    def kill(self):
        self.crashed |= self.alive()
        return super().kill()

    def pipe(self, count, *flags, size=300):
        """One run of emit on standard input. What it accepts must come back once a later run has ended well."""
        first = len(self.sent["stdin"])
        self.sent["stdin"] += [now()] * count
        with open(self.log, "ab") as log:
            done = subprocess.run(
                [*self.command(), *flags],
                input=b"".join(text(self.name, "stdin", first + i, size) + b"\n" for i in range(count)),
                stdout=subprocess.PIPE,
                stderr=log,
                timeout=300,
            )
        counts = json.loads(done.stdout.splitlines()[-1]) if done.stdout else {}
        self.confirmed["stdin"].update(
            {first + i: now() for i in range(counts.get("accepted", 0) if done.returncode in (0, 75) else 0)}
        )
        return done.returncode, counts

    def relp(self):
        sent, confirmed = self.sent["relp"], self.confirmed["relp"]
        while self.loading:
            try:
                with socket.create_connection((self.rig.address, self.port)) as line:
                    line.sendall(b"1 open 30 relp_version=0\ncommands=syslog\n")
                    base, answered = len(sent), [0]

                    def listen(line=line, base=base, answered=answered):
                        try:
                            for answer in line.makefile("rb"):
                                f = answer.split()
                                if len(f) > 3 and f[1] == b"rsp" and f[0] != b"1":
                                    answered[0] += 1
                                    if f[3] == b"200":
                                        confirmed[base + int(f[0]) - 2] = now()
                        except OSError:
                            pass

                    listener, owed, last = spawn(listen), 0, now()
                    while self.loading and listener.is_alive():
                        time.sleep(random.uniform(0.02, 0.1))
                        owed, last = owed + (now() - last) * self.rate, now()
                        count, owed = min(int(owed), 8000 - (len(sent) - base - answered[0])), owed % 1
                        lines = [
                            (n - base + 2, text(self.name, "relp", n, self.size)) for n in range(len(sent), len(sent) + count)
                        ]
                        sent += [now()] * count
                        line.sendall(b"".join(b"%d syslog %d %s\n" % (k, len(t), t) for k, t in lines))
                    until(lambda: answered[0] == len(sent) - base or not listener.is_alive(), 30)
                    line.shutdown(socket.SHUT_RDWR)
            except OSError:
                time.sleep(0.1)

    def http(self):
        sent = self.sent["http"]
        while self.loading:
            time.sleep(0.5)
            try:
                c = http.client.HTTPConnection(self.rig.address, self.port + 1, timeout=60)
                c.connect()
                numbers = range(len(sent), len(sent) + 3)
                sent += [now()] * 3
                self.unanswered.update(("http", n) for n in numbers)  # a later request may overtake one that has timed out
                c.request("POST", "/", b"".join(text(self.name, "http", n) + b"\n" for n in numbers))
                status = c.getresponse().status
                c.close()
                self.answers[status] += 1
                self.unanswered -= {("http", n) for n in numbers}
                if status == 200:
                    self.confirmed["http"].update({n: now() for n in numbers})
                elif status != 503:
                    self.rejected.update(("http", n) for n in numbers)
            except (OSError, http.client.HTTPException):
                pass

    def is_level(self, since):
        """Whether an entry that was sent after some time has been confirmed within two seconds."""
        c, s = self.confirmed["relp"], self.sent["relp"]
        return any(n in c and s[n] > since and c[n] - s[n] < 2 for n in range(max(0, len(s) - 3 * self.rate), len(s)))


class Rig:
    def __init__(self, name, hosts, relays, bin):
        self.name, self.bin, self.began = name, os.path.abspath(bin), now()
        self.top = tempfile.mkdtemp(prefix=f"rig-{name}-")
        self.lab, self.address = (
            f"{self.top}/lab",
            "127.%d.%d.%d" % tuple(random.SystemRandom().randint(1, 250) for _ in range(3)),
        )
        self.cluster, self.nodes, self.broken, self.clients = f"{self.lab}/cluster.json", [], [], []
        self.closed, self.rebuilds, self.restart_after = False, 0, 0.5
        os.mkdir(f"{self.top}/logs")
        subprocess.run(
            [
                f"{self.bin}/swlab",
                "prepare",
                self.lab,
                *(f"{self.address}:{7400 + i}" for i in range(10)),
                *(f"--relay=site-{i % 3}={self.address}:{7600 + i}" for i in range(relays)),
            ],
            check=True,
            capture_output=True,
        )
        os.makedirs(f"{self.lab}/hosts", exist_ok=True)
        self.servers, self.relays = [Server(self, i) for i in range(10)], [Relay(self, i) for i in range(relays)]
        self.hosts = [Host(self, i).enroll() for i in range(hosts)]
        self.reader = ["--cluster", self.cluster, "--identity", f"{self.lab}/investigator"]

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, kind, *_):
        self.closed = True
        for node in self.nodes:
            node.loading = False
            node.end(signal.SIGKILL)
        for node in self.nodes:
            if os.path.exists(node.log) and any(word in node.tail(10**9) for word in ("\npanic: ", "\nfatal error: ")):
                self.fail(44, f"{node.name} has panicked")
        if keep := os.environ.get("KEEP"):
            shutil.copytree(f"{self.top}/logs", f"{keep}/{self.name}", dirs_exist_ok=True)
        shutil.rmtree(self.top, ignore_errors=True)
        self.say(
            f"END confirmed={sum(len(c) for h in self.hosts for c in h.confirmed.values())} rebuilds={self.rebuilds} "
            f"broken={sorted(set(self.broken), key=str)}{' (cut short)' if kind else ''}"
        )
        if not kind and self.broken:
            sys.exit(1)

    def say(self, *what):
        print(f"[{self.name} {time.strftime('%T')} +{now() - self.began:5.1f}]", *what, flush=True)

    def fail(self, promise, what):
        self.broken.append(promise)
        self.say(f"BROKEN {promise}: {what}")

    def sw(self, *args, check=False, bin=None, timeout=400):
        done = subprocess.run([f"{bin or self.bin}/shardwitness", *map(str, args)], capture_output=True, timeout=timeout)
        assert not check or done.returncode == 0, (args, done.returncode, done.stdout[-500:], done.stderr[-500:])
        return done

    def start(self, load=True):
        for node in self.servers + self.relays:
            node.start()
        assert until(lambda: all(s["state"] == "ready" for s in self.status()["servers"]), 60, 0.2), "no start"
        spawn(self.supervise)
        if load:
            self.load(self.hosts)
        return self

    def load(self, hosts):
        for host in hosts:
            host.start()
            self.clients += [spawn(host.relp), spawn(host.http)]
        assert until(lambda: all(h.confirmed["relp"] for h in hosts), 60), "no first save"

    def supervise(self):
        """Starts again what has ended by itself, as the project's systemd units do."""
        while not self.closed:
            time.sleep(self.restart_after)
            for node in self.nodes:
                with node.lock:
                    if node.wanted and not node.alive() and not self.closed:
                        node.exits.append(code := node.process.returncode)
                        node.crashed = True
                        if code != -signal.SIGKILL and sum(c != -signal.SIGKILL for c in node.exits) <= 2:
                            self.say(f"{node.name} ended by itself with {code}: {node.tail(400)!r}")
                        node.start()

    def status(self):
        return json.loads(self.sw("status", *self.reader, "--json").stdout)

    def states(self):
        s = self.status()
        return f"margin {s['margin']} " + " ".join(
            f"{x['index']}:{x['state'][:5]}/{x['behind_entries']}/{x['unsettled_streams']}/{x['unrepaired_epochs']}"
            for x in s["servers"]
        )

    def settle(self, seconds=120):
        began, done = now(), self.sw("status", *self.reader, "--wait", f"{seconds}s")
        if done.returncode:
            self.fail(42, f"status --wait {seconds}s failed:\n{done.stdout.decode()}{done.stderr.decode()[-300:]}")
        return round(now() - began, 1)

    def recover(self, what, limit=30, patience=150, hosts=None):
        """Waits until every host is saved promptly again."""
        began, took, hosts = now(), {}, hosts or self.hosts

        def look():
            took.update({h.name: round(now() - began, 1) for h in hosts if h.name not in took and h.is_level(began)})
            return len(took) == len(hosts)

        if not until(look, patience, 0.2) or max(took.values()) > limit:
            self.fail(41, f"{what}: hosts were level after {took}; not at all: {[h.name for h in hosts if h.name not in took]}")
        return max(took.values(), default=-1)

    def rebuild(self, host, verdicts, *flags, label="", bin=None, expired_before=0):
        """Rebuilds a host, and holds the result against all that its clients have sent and been told."""
        due = {
            (client, n) for client, c in list(host.confirmed.items()) for n in list(c) if host.sent[client][n] >= expired_before
        }
        path = tempfile.mktemp(dir=self.top, suffix=".json")
        done = self.sw("rebuild", *self.reader, host.name, "--report", path, *flags, bin=bin)
        return self.judge(host, done, path, due, verdicts, label)

    def judge(self, host, done, path, due, verdicts, label):
        self.rebuilds += 1
        name = f"rebuild of {host.name} {label}"
        if not os.path.exists(path):
            return self.fail(2, f"{name}: exit {done.returncode}, no report: {done.stderr[-400:]}")
        report, got, last, highest = json.load(open(path)), set(), 0, {}
        os.remove(path)
        findings = report.get("findings") or []
        holes = sorted(
            (f["first"], f["last"])
            for f in findings
            if "last" in f and f["kind"] in ("gap", "altered", "truncated", "unavailable", "expired", "open-end")
        )
        wrong = collections.defaultdict(list)
        for line in done.stdout.splitlines():
            e = json.loads(line)
            _, client, n, size, _ = e["message"].split(" ")
            key, seq = (client, int(n)), e["seq"]
            if key[1] >= len(host.sent[client]) or e["message"].encode() != text(host.name, client, key[1], int(size)):
                wrong[16].append(seq)
            if key in got:
                wrong[9].append(seq)
            if key in host.rejected:
                wrong[12].append(seq)
            if seq <= last or key[1] < highest.get(client, -1) and key not in host.unanswered:
                wrong[15].append((seq, key))
            if host.numbers.setdefault(seq, key) != key:
                wrong[17].append(seq)
            if seq > last + 1:
                for a, b in holes:
                    last = b if a <= last + 1 <= b else last
                if last != seq - 1:
                    wrong[18].append(seq)
            got.add(key)
            last, highest[client] = seq, max(key[1], highest.get(client, -1))
        for promise, numbers in wrong.items():
            self.fail(promise, f"{name}: at {len(numbers)} numbers, from {numbers[0]}")
        grave = [f for f in findings if f["kind"] not in ("stopped", "rejected-share")]
        if lost := due - got:
            self.fail(2, f"{name}: {report['verdict']}, without {len(lost)} confirmed entries, such as {min(lost)}: {grave[-3:]}")
        if report["verdict"] not in verdicts.split():
            self.fail(21, f"{name}: {report['verdict']}, not {verdicts}: {[f for f in grave if f['kind'] != 'source'][-3:]}")
        if done.returncode != {"intact": 0, "incomplete": 3, "damaged": 4, "open": 5}[report["verdict"]] or report[
            "entries"
        ] != len(done.stdout.splitlines()):
            self.fail(23, f"{name}: exit {done.returncode}, {report['verdict']}, {report['entries']} entries")
        report["output"], report["kinds"] = done.stdout, dict(collections.Counter(f["kind"] for f in findings))
        return report

    def stop_hosts(self):
        for host in self.hosts:
            host.loading = False
        for client in self.clients:
            client.join(40)
        running = [h for h in self.hosts if h.alive()]
        for host, code in zip(running, each(Host.stop, running)):
            if code:
                host.crashed = True
                self.fail(7, f"{host.name} stopped with {code}: {host.tail()}")
