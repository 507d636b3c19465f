"""Two feeds that follow all hosts for a whole run, and are killed or stopped again and again. One writes to a file, and one posts."""

import http.server
import json
import random
import shutil
import signal
import threading
import time
from typing import Any

from investigators import COMMAND_LIMIT, Investigators
from record import expected_digest, now, text
from searches import line_of
from world import Process, until

LONG_AGO = "2020-01-01"
LARGEST_BODY = 2**20


def whole_line_of(e: dict) -> list:
    """A line that no body can hold counts as its entry, if it is marked, and has the true beginning for nearly a whole body."""
    line = line_of(e)
    client, n, message = line[3], line[4], e["message"].encode()
    had_to_be_cut = e.get("shortened_from", 0) > LARGEST_BODY and len(message) > LARGEST_BODY - 1000
    if had_to_be_cut and client and text(client, n).startswith(message):
        line[5] = expected_digest(client, n)
    return line


def add_lines(event: dict, data: bytes) -> None:
    """A kill may leave the last line unfinished."""
    for line in data.split(b"\n")[:-1]:
        e = json.loads(line)
        if "finding" in e:
            event["findings"].append({**e["finding"], "host": e["host"]})
        else:
            event["lines"].append(whole_line_of(e) if event["feed"] == "post" else line_of(e))


class Receiver(http.server.ThreadingHTTPServer):
    """A SIEM that refuses some requests. It keeps only what it answers with 200."""

    def __init__(self, address: str, dice: random.Random) -> None:
        super().__init__((address, 0), Request)
        self.dice, self.lock = dice, threading.Lock()
        self.event: dict | None = None  # of the run that is posting
        self.url = f"http://{address}:{self.server_port}/"

    def handle_error(self, *_: Any) -> None:
        """A feed that is killed leaves a broken connection."""


class Request(http.server.BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        size = int(self.headers["Content-Length"])
        body = self.rfile.read(size)
        with self.server.lock:
            status = self.server.dice.choices([200, 503, 413], [30, 1, size > 100_000])[0]
            if len(body) < size or self.server.event is None or self.path != f"/{self.server.event['serial']}":
                status = 503
            elif status == 200:
                add_lines(self.server.event, body)
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        """The record has all that matters."""


class Tails:
    def __init__(self, readers: Investigators) -> None:
        self.readers, self.world = readers, readers.world
        self.threads: list[threading.Thread] = []
        self.receiver: Receiver | None = None
        self.following = False

    def begin(self) -> None:
        w = self.world
        self.receiver = Receiver(w.address, random.Random(f"{w.seed} receiver"))
        w.thread(self.receiver.serve_forever)
        self.following = True
        self.threads = [w.thread(self.follow, feed) for feed in ("file", "post")]

    def follow(self, feed: str) -> None:
        dice = random.Random(f"{self.world.seed} tail {feed}")
        while self.following and not self.world.closed:
            self.run(feed, dice.choice([signal.SIGKILL, signal.SIGTERM]), dice.choice([1.5, 3, 8, 25]))
            time.sleep(dice.choice([0, 0, 1, 6]))

    def run(self, feed: str, ending: signal.Signals | None, seconds: float = 0) -> None:
        """Runs a feed for a time, or with no ending until it has caught up."""
        w, folder = self.world, self.readers.scratch()
        event = w.record.add("tail", feed=feed, serial=next(w.serials), ending=ending and ending.name, lines=[], findings=[], t0=now(), t1=None)
        args = [w.program, "tail", "--cluster", self.readers.cluster, "--identity", self.readers.identity, "--since", LONG_AGO]
        args += ["--cursor", f"{w.folder}/cursor-{feed}"] + ["--once"] * (ending is None)
        receiver = self.receiver if feed == "post" else None
        if receiver:
            receiver.event = event
            args += ["--post", f"{receiver.url}{event['serial']}"]

        def end(process: Process) -> None:
            time.sleep(1.5)  # a program that has only just begun has no handler yet
            until(lambda: not process.running() or not self.following, seconds - 1.5, 0.2)
            event["ended_by_itself"] = not process.running()
            process.end(ending, COMMAND_LIMIT)

        result = self.readers.run(folder, args, end if ending else None)
        if receiver:
            with receiver.lock:
                receiver.event = None
        with open(f"{folder}/out", "rb") as out:
            add_lines(event, out.read())
        event.update(result)
        shutil.rmtree(folder)

    def catch_up(self) -> None:
        """Ends both feeds with --once, and has a new one read everything that is left."""
        self.following = False
        for thread in self.threads:
            thread.join()
        for thread in [self.world.thread(self.run, feed, None) for feed in ("file", "post", "new")]:
            thread.join()
        if self.receiver:
            self.receiver.shutdown()
            self.receiver.server_close()
