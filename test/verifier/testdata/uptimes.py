"""uptimes.py FOLDER: writes a cluster file, and bundles of hosts that seal later notes (R38).

It prints what each bundle has to give. Of those that are drawn at random it knows only that both verifiers must agree.
"""

from __future__ import annotations

import json
import random
import sys
from collections.abc import Iterator
from pathlib import Path

from chain import STOP, TURN
from clocks import INTACT, MORE, OPEN, Script, at
from forge import CLUSTER_FILE, note
from notation import listed, sized, u8, u32, u64, uvar

NO_SENDER, SILENT = 1, 2


class Host(Script):
    """A host on a machine that can be paused, with a clock that can be set. All times are in seconds."""

    def __init__(self) -> None:
        super().__init__()
        self.now = self.ahead = self.uptime = self.at_checkpoint = 0.0
        self.run, self.save = 0, u8(0)
        self.seen: float | None = None  # the receipts that the next batch carries

    def start(self) -> Host:
        self.run, self.uptime, self.save = len(self.epochs) + 1, 0, u8(0)
        return self.open_epoch()

    def open_epoch(self) -> Host:
        self.at_checkpoint = self.uptime
        self.epoch(self.now + self.ahead)
        return self

    def wait(self, seconds: float) -> Host:
        self.now, self.uptime = self.now + seconds, self.uptime + seconds
        return self

    def pause(self, seconds: float) -> Host:
        self.now += seconds
        return self.set_clock(-seconds)

    def set_clock(self, seconds: float) -> Host:
        self.ahead += seconds
        return self

    def saved(self, offered_ago: float = 0, signed_ago: float = 0) -> Host:
        self.save = u8(1) + u64(at(self.now - signed_ago)) + milliseconds(self.uptime - offered_ago) + milliseconds(self.uptime)
        return self

    def cut(self, end: int = MORE, trouble: tuple[int, int] | None = None, inputs: bytes = b"", more: bytes = b"") -> Host:
        """A trouble is the seconds for which an input was unreadable, and the cause."""
        claimed = self.now + self.ahead
        uptime = u32(self.run) + milliseconds(self.at_checkpoint) + u64(at(claimed)) + milliseconds(self.uptime) + self.save
        notes = note(4, u8(3) + u64(trouble[0]) + sized(b"relp")) if trouble else b""
        later = inputs + note(7, uptime) + (note(8, u8(trouble[1])) if trouble else b"") + more
        self.seal(claimed, end, self.seen, notes, b"\0" + later)
        self.seen = None
        return self.open_epoch() if end == TURN else self

    def minute(self, end: int = TURN, **notes) -> Host:
        """Runs through an epoch in reach of the servers."""
        self.seen = self.now
        return self.saved().wait(1).cut(**notes).wait(58).saved().wait(1).cut(end)


def milliseconds(seconds: float) -> bytes:
    return uvar(max(0, round(seconds * 1000)))


def listing(undecided: int = 0, is_read: bool = True, name: bytes = b"relp") -> bytes:
    return note(6, uvar(undecided) + listed([sized(name) + u8(is_read)]) + uvar(0))


def gaps(*ends: tuple[float, float]) -> bytes:
    return note(13, listed([u64(at(since)) + u64(at(until)) for since, until in ends]))


def known() -> Iterator[tuple[str, bytes, int, list[str]]]:
    """Yields a name, a bundle, its exit code, and the kinds of its findings."""
    yield "an ordinary run", Host().start().minute().minute().minute(STOP).window(70, 130), INTACT, []

    stopped = Host().start().minute().saved().set_clock(55).cut(STOP).set_clock(-55).wait(56).start().minute(STOP)
    yield "ten seconds into a stop that is dated late", stopped.window(30, 70), INTACT, []
    yield "further into that stop", stopped.window(30, 70.001), OPEN, ["clock", "open-end"]

    runs_on = note(10, b"")
    yield "a whole life that has stopped", Host().start().minute(STOP).whole(), INTACT, []
    yield "a whole life that ends in a freeze", Host().start().minute(MORE).cut(STOP, more=runs_on).whole(), OPEN, ["open-end"]
    weak = note(14, uvar(1) + uvar(1))
    yield "a life with weakly stored entries", Host().start().minute(MORE).cut(STOP, more=weak).whole(), INTACT, ["weakly-stored"]

    right = Host().start().minute().pause(50).set_clock(50).minute().minute(STOP)
    yield "a pause, after which the clock is right", right.whole(), INTACT, ["stopped"]
    for error, kinds in ((-16, ["clock"]), (-14, []), (14, []), (16, ["clock"])):
        yield f"a clock that is always wrong by {error} s", Host().set_clock(error).start().minute().minute(STOP).whole(), INTACT, kinds

    paused = Host().start().minute().pause(50).minute().minute(STOP)  # its clock stands still too, and stays behind
    yield "a window that ends before a pause", paused.window(30, 58), INTACT, []
    yield "a window that ends in it", paused.window(30, 80), OPEN, ["clock", "open-end", "stopped"]
    yield "a window that holds it", paused.window(30, 150), INTACT, ["clock", "stopped"]
    yield "a window after it, by a clock that is behind", paused.window(150, 160), OPEN, ["clock", "open-end"]

    cut_off = Host().start().minute().wait(40).cut(STOP)
    yield "a stop in an outage", cut_off.window(30, 90), OPEN, ["open-end"]
    for name, pause, expected in (("an outage", 0, (INTACT, [])), ("a pause in an outage", 30, (OPEN, ["open-end", "stopped"]))):
        outage = Host().start().minute().wait(60).cut(TURN).pause(pause).set_clock(pause).wait(20).saved(offered_ago=80).cut()
        yield name, outage.saved().cut(TURN).minute(STOP).window(30, 100), *expected

    steady = Host().set_clock(30).start().minute().minute().minute(STOP)
    yield "a clock that is steadily ahead", steady.window(40, 90), OPEN, ["clock", "open-end"]

    yield "an end that it passes only five seconds early", steady.window(40, 66), OPEN, ["clock", "open-end"]

    behind = Host().set_clock(-60).start().minute().saved().cut().wait(3).set_clock(60).saved().cut(TURN).minute(STOP)
    yield "a window that begins before a clock is put right", behind.window(61, 100), OPEN, ["clock", "open-end"]
    yield "all of that life", behind.whole(), INTACT, ["clock"]
    yield "a window that begins ten seconds after its last false time", behind.window(70.1, 100), INTACT, []
    behind = Host().set_clock(-60).start().minute().saved().cut().wait(20).saved().cut().set_clock(60).cut(TURN).minute(STOP)
    yield "a window that begins just before its last false time", behind.window(79, 100), OPEN, ["clock", "open-end"]

    unsaved = Host().start().wait(1).cut().pause(20).set_clock(20).wait(1).cut().wait(5).saved().cut(TURN).minute(STOP)
    yield "a pause before the first save", unsaved.whole(), INTACT, ["clock"]
    slow = Host().start().minute().pause(20).set_clock(20).cut().wait(30).saved(30, 30).cut(TURN).minute(STOP)
    yield "a pause before a slow save", slow.whole(), INTACT, ["clock", "stopped"]

    gone = Host().start().minute(inputs=listing()).minute(inputs=listing(is_read=False), trouble=(10, NO_SENDER)).minute(STOP)
    yield "a window that ends before the note of its trouble", gone.window(52, 55), OPEN, ["open-end", "source"]
    followed = listing(name=b"follow /a")
    late = Host().start().minute(inputs=followed, more=gaps()).minute(inputs=followed, more=gaps((50, 61))).minute(STOP)
    yield "a gap in the looking that is sealed after the window", late.window(52, 55), INTACT, []
    often = Host().start().minute(inputs=followed)
    for _ in range(15):
        often.wait(2).saved().cut(more=gaps(*[(often.now - 2 + i / 4, often.now - 1.9 + i / 4) for i in range(8)]))
    yield "more gaps than a report lists", often.cut(STOP).whole(), INTACT, []
    old = Host().start().minute()
    yield "later notes that end", old.seal(61, STOP, seen=60).window(0, 61), INTACT, ["source"]
    yield "a malformed one", Host().start().minute(STOP, more=note(200, b"") * 2).window(0, 60), INTACT, ["source"]


def drawn(seed: int) -> bytes:
    dice, host = random.Random(seed), Host()
    host.set_clock(dice.choice([0, 0, 0, 30, -30])).start()
    for _ in range(dice.randrange(4, 25)):
        some = dice.choice([1, 5, 10, 11, 25, 60])
        host.wait(dice.choice([0, 1, 3, 10, 30]))
        dice.choice([
            lambda: host.saved().cut(),
            lambda: host.saved().cut(inputs=listing(dice.choice([0, some]), dice.random() < 0.8)),
            lambda: host.saved(some, dice.choice([0, some])).cut(),
            lambda: host.cut(trouble=(some, dice.randrange(5))),
            lambda: host.cut(TURN),
            lambda: host.saved().cut(inputs=listing(name=b"journal /j"), more=dice.choice([b"", gaps(), gaps((host.now - some, host.now))])),
            lambda: host.minute(),
            lambda: host.pause(some).set_clock(dice.choice([0, some])),
            lambda: host.set_clock(dice.choice([some, -some, -host.ahead])),
            lambda: host.cut(dice.choice([STOP, MORE])).wait(some).start(),
            lambda: host.seal(host.now + host.ahead),
        ])()
    since = dice.uniform(-10, host.now)
    return host.cut(dice.choice([STOP, MORE])).window(since, dice.uniform(since, host.now))


if __name__ == "__main__":
    folder, expected = Path(sys.argv[1]), []
    (folder / "cluster.json").write_bytes(CLUSTER_FILE)
    for name, bundle, code, kinds in known():
        path = folder / f"{name}.evidence"
        path.write_bytes(bundle)
        expected.append({"name": name, "bundle": str(path), "exit": code, "kinds": kinds})
    for seed in range(int(sys.argv[2])):
        (folder / f"{seed}.drawn").write_bytes(drawn(seed))
    print(json.dumps(expected))
