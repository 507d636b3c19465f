"""An indexer that runs beside the faults, and searches that are made both with its index and without."""

import glob
import os
import random
import re
import shutil

from investigators import Investigators, read_json, stamp
from record import now, text
from searches import read_lines
from world import Process

INDEXER = "indexer"
RARE_WORD = re.compile(rb"(?<![\w.%\\])(\d+\.\d+\.\d+\.\d+|[0-9a-f]{17,64})(?![\w.])")


class Index:
    def __init__(self, readers: Investigators, since: float) -> None:
        self.readers, self.world, self.since = readers, readers.world, since
        self.dice = random.Random(f"{self.world.seed} index")
        self.folder = f"{self.world.folder}/index"
        self.identity = self.world.enroll(INDEXER, []).folder
        self.grant = readers.identity
        readers.identity = self.grant_for_clients()

    def grant_for_clients(self) -> str:
        """The indexer's stream is no client's, so the other investigators get a grant without it."""
        w = self.world
        identity, request, grant = f"{w.lab}/narrow", f"{w.folder}/narrow.json", f"{w.folder}/narrow.pem"
        w.tool(w.program, "keygen", "investigator", "narrow", "--identity", identity, out=request)
        w.tool(w.program, "grant", "--authority", w.authority, "--hosts", "log-*", "--days", "30", request, out=grant)
        w.tool(w.program, "install", "--cluster", w.cluster, "--identity", identity, grant)
        return identity

    def build(self, until: float, kill_after: float | None = None) -> int | None:
        """Returns the indexer's exit code."""
        def kill(process: Process) -> None:
            if process.wait(kill_after) is None:
                process.end()

        folder = self.readers.scratch()
        args = ["--as", self.identity, "--out", self.folder, "--since", stamp(self.since), "--until", stamp(until)]
        result = self.readers.ask(folder, "index", *args, identity=self.grant, disturb=kill if kill_after else None)
        self.world.record.add("index", **result, killed=bool(kill_after))
        shutil.rmtree(folder)
        return result["code"]

    def damage(self) -> None:
        """Removes, shortens or changes one of the files."""
        paths = sorted(path for path in glob.glob(f"{self.folder}/**", recursive=True) if os.path.isfile(path) and os.path.getsize(path))
        path = self.dice.choice(paths)
        at, how = self.dice.randrange(os.path.getsize(path)), self.dice.choice(["remove", "shorten", "change"])
        with open(path, "r+b") as f:
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1]))
            if how == "shorten":
                f.truncate(at)
        if how == "remove":
            os.remove(path)

    def draw_patterns(self) -> list[str]:
        """Returns words of some entries that were sent, and one that was never sent."""
        sends = [e for e in self.world.record.events if e["kind"] == "send" and e["count"]]
        found = [RARE_WORD.search(text(e["client"], e["first"])) for e in self.dice.sample(sends, self.dice.choice([0, 1, 3, 10]))]
        return sorted({word[1].decode() for word in found if word}) + ["never.sent.example"]

    def search(self, *args: str) -> dict:
        folder = self.readers.scratch()
        result = self.readers.ask(folder, "search", "--format", "jsonl", "--report", f"{folder}/report.json", *args, identity=self.grant)
        result.update(hits=read_lines(f"{folder}/out"), report=read_json(f"{folder}/report.json"))
        shutil.rmtree(folder)
        return result

    def compare(self, why: str, since: float, until: float) -> None:
        patterns, t0 = self.draw_patterns(), now()
        args = ["--hosts", "log-*", "--since", stamp(since), "--until", stamp(until), "-w", "-F", *(f"--pattern={p}" for p in patterns)]
        plain, indexed = self.search(*args), self.search(*args, "--index", self.folder, "--indexer", INDEXER)
        self.world.record.add("indexed", why=why, patterns=patterns, since=since, until=until, plain=plain, indexed=indexed, t0=t0, t1=now())
