"""One more investigator, who searches the fleet and makes exhibits of some hits."""

import base64
import json
import os
import random
import shutil
import time

from investigators import read_json, stamp
from record import NAME, digest, now, seconds


def line_of(e: dict) -> list:
    """Returns an entry's host, life, number, client, n, digest and time, and whether it is marked as sealed after a stop."""
    data = base64.b64decode(e["message_base64"]) if "message_base64" in e else e["message"].encode()
    name = NAME.search(data)
    return [e["host"], e["life"], e["seq"], name and name[1].decode(), name and int(name[2]), digest(data),
            seconds(e["datetime"]), e.get("sealed_after_stop", False)]


def read_lines(path):
    with open(path, "rb") as lines:
        return [line_of(json.loads(line)) for line in lines if line.endswith(b"\n")]


class Searcher:
    def __init__(self, readers):
        self.readers, self.world = readers, readers.world
        self.dice = random.Random(f"{self.world.seed} searcher")

    def search(self, pattern, window=None):
        folder, window = self.readers.scratch(), window or {}
        edges = [part for edge, t in window.items() for part in (f"--{edge}", stamp(t))]
        old = self.world.is_old(self.world.program)
        result = self.readers.ask(folder, "search", "--format", "jsonl", "--report", f"{folder}/report.json", "-e", pattern, *edges)
        with open(f"{folder}/err", errors="replace") as said:
            result["waited"] = "no hit so far: waiting" in said.read()
        event = self.world.record.add("find", **result, old=old, pattern=pattern, window=window, hits=read_lines(f"{folder}/out"),
                                      report=read_json(f"{folder}/report.json"))
        shutil.rmtree(folder)
        return event

    def exhibit(self, hits):
        readers, folder = self.readers, self.readers.scratch()
        path = f"{folder}/exhibit"
        verify = [self.world.program, "verify", "--cluster", readers.cluster, "--format", "jsonl", path]
        event = readers.ask(folder, "exhibit", "--format", "jsonl", "--max-extra", "1000000", "--out", path,
                            *(f"{hit[0]}/{hit[1]}:{hit[2]}" for hit in hits))
        event.update(asked=hits, others=read_lines(f"{folder}/out"), written=os.path.exists(path))
        if event["written"]:
            event.update(verified=readers.run(folder, verify)["code"], shown=read_lines(f"{folder}/out"))
            with open(path, "r+b") as f:
                f.seek(at := self.dice.randrange(os.path.getsize(path)))
                byte = f.read(1)[0]
                f.seek(at)
                f.write(bytes([byte ^ 1]))
            event.update(at=at, changed=readers.run(folder, verify)["code"])
        self.world.record.add("exhibit", **event)
        shutil.rmtree(folder)

    def search_and_exhibit(self):
        dice = self.dice
        since, end = sorted(round(dice.uniform(self.world.began, now()), 3) for _ in range(2))
        window = dice.choice([{}, {"since": since, "until": end}, {"since": since, "until": end}, {"until": end}, {"since": since}])
        if hits := self.search(dice.choice(["17 ", "31 ", "/relp 1"]), window)["hits"]:
            self.exhibit(dice.sample(hits, min(len(hits), dice.choice([1, 5, 40]))))

    def work(self):
        while self.readers.at_work:
            self.search_and_exhibit()
            time.sleep(self.dice.uniform(0.5, 2))
