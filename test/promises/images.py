"""Copies of the servers' folders, taken while all ten are down, and what investigators read from them."""

import glob
import os
import random
import shutil

import faults
from indexes import INDEXER
from investigators import Investigators, read_json, sha256
from record import MARK, now
from searches import read_lines
from world import Server


class Images:
    def __init__(self, readers: Investigators) -> None:
        self.readers, self.world = readers, readers.world
        self.folder, self.taken = readers.scratch(), now()
        self.spoiled = readers.faults.spoiled()
        self.parts: dict[str, list[str]] = {}
        for server in self.world.servers:
            os.mkdir(to := f"{self.folder}/{server.name}")
            sources = [f"{server.folder}/identity", server.data, *server.disks]
            self.parts[server.name] = [f"{to}/{i}" for i in range(len(sources))]
            for source, copy in zip(sources, self.parts[server.name]):
                self.world.tool("cp", "-a", f"{source}/", copy)

    def spoil(self, servers: list[Server], dice: random.Random) -> None:
        """Puts an old copy in the place of each image's data, or damages its files."""
        for server in servers:
            data = self.parts[server.name][1]
            if dice.random() < 0.3 and os.path.exists(server.old_data):
                shutil.rmtree(data)
                shutil.copytree(server.old_data, data)
            else:
                faults.damage_files(data, dice, overwrite=True)
            self.spoiled.add(server.name)

    def hashes(self) -> dict[str, str]:
        paths = glob.glob(f"{self.folder}/**", recursive=True)
        return {path: sha256(path) for path in paths if os.path.isfile(path)}

    def read(self, servers: list[Server], at_rest: bool = False) -> None:
        """Rebuilds, searches and lists all hosts."""
        w, readers, folder = self.world, self.readers, self.readers.scratch()
        before = self.hashes()

        def ask(command: str, *args: str) -> dict:
            images = [f"--image={','.join(self.parts[server.name])}" for server in servers]
            return readers.run(folder, [w.program, command, "--cluster", readers.cluster, *images, *args])

        rebuilt = ask("rebuild", "--all", "--out", f"{folder}/all")
        hosts = {}
        for path in glob.glob(f"{folder}/all/hosts/*/report.json"):
            report, output = read_json(path), f"{os.path.dirname(path)}/entries.jsonl"
            if report["host"] != INDEXER:
                hosts[report["host"]] = {"report": report, "entries": readers.entries(output)}
        search = ask("search", "--format", "jsonl", "-e", f"{MARK.decode()} ", "-F")
        search["hits"] = read_lines(f"{folder}/out")
        listing = ask("hosts", "--json")
        listing["answer"] = read_json(f"{folder}/out")
        after = self.hashes()
        names = sorted(server.name for server in servers)
        w.record.add("seizure", **rebuilt, taken=self.taken, at_rest=at_rest, images=names, spoiled=sorted(self.spoiled.intersection(names)),
                     remote=any(server.store for server in servers), hosts=hosts, search=search, listing=listing,
                     changed=sorted(path for path in before | after if before.get(path) != after.get(path)))
        shutil.rmtree(folder)

    def remove(self) -> None:
        shutil.rmtree(self.folder)
