"""Schedules that take a fixed number of steps: replay, overloads, seizures, legal holds, and hours for an index."""

import contextlib
import itertools
import urllib.request
from collections.abc import Callable, Iterator

import faults as do
from indexes import Index
from record import Calendar, now
from scenarios import CRASHES, DAY, DISKS, HOSTS, LIES, QUICK_LIES, Run, scenario
from surroundings import Clock, Clocks, RemoteStore
from world import Emitter, HarnessError, MachineLacks, Server

HOUR = 3600
METRICS = 550  # the port of a server's metrics lies this far above its own
LENGTHS = {"overload": 120, "holds": 600, "remote-holds": 600, "held-purge": 120, "hours": 1800}  # seconds that these take beyond --seconds


def uneven_hosts(count: int, busiest: float, kinds: list[list[str]] | None = None) -> list[tuple]:
    """Returns hosts whose rates follow Zipf's law, and which write the lines of --logs."""
    inputs = itertools.cycle(kinds or [["relp"], ["stdin"], ["http", "file"], ["stdin", "relp"]])
    return [(f"log-{n}", next(inputs), busiest / n) for n in range(1, count + 1)]


def has_replayed(server: Server) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{server.world.address}:{server.port + METRICS}/metrics", timeout=5) as metrics:
            return any(line.startswith(b"shardwitness_server_replayed_entries_total") and float(line.split()[-1]) > 0 for line in metrics)
    except OSError:
        return False


@scenario
def replay(r: Run) -> None:
    """Three servers return to the relays' backlogs, and are killed, wiped or lied to as they pull. Then they and one more must serve."""
    w, kills_after_a_pull = r.world, 0
    w.fit_server = lambda server: server.flags.append(f"--metrics={w.address}:{server.port + METRICS}")
    r.begin(relays=3, hosts=uneven_hosts(10, 250))
    for _ in r.rounds():
        three = r.some_servers(3)
        with contextlib.ExitStack() as narrow_links:
            with r.on(r.dice.choice([do.kill, do.pause, do.cut]), three):
                r.storm(r.dice.uniform(8, 20), {"host kill": 2, "host stop": 1, "relay kill": 0.3}, gap=3)
                # Otherwise a replay would be over before any kill, or repair would have left it nothing to bring.
                narrow_links.enter_context(r.on(do.cut, three, delay=0.05, rate=2e5))
            for _ in range(6):
                r.sleep(0.5, 3)
                kills_after_a_pull += any(has_replayed(server) for server in three)
                r.faults.attempt(do.kill, r.dice.choice(three * 3 + r.relays), 0)
        menu = {"server kill": 6, "server split": 1, "server slow": 2, "server rollback": 1, "server wipe": 0.5, "relay kill": 1, "relay lie": 1}
        r.storm(5, menu, gap=0.5, servers=three)
        if r.readers.await_settled(r.servers, "after a replay"):
            r.from_four(three + r.some_servers(1, but=three))
    if not kills_after_a_pull:
        raise HarnessError("no server had pulled anything from a relay before a kill")


@scenario
def overload(r: Run) -> None:
    """All servers run for only a twelfth of the time, for a minute, while hosts and relays die and three servers are out."""
    r.begin(relays=r.dice.choice([0, 3, 3]), hosts=uneven_hosts(12, 250))
    out = r.some_servers(r.dice.choice([0, 3]))
    with r.on(do.kill, out), r.on(do.starve, [s for s in r.servers if s not in out], share=1 / 12):
        r.storm(60, {"host kill": 2, "host stop": 1, "relay kill": 0.5}, gap=5)
    r.await_saves()
    r.seize()


@scenario
def seizures(r: Run) -> None:
    """Every kind of fault, and between them all ten servers are seized under load."""
    r.begin(hosts=uneven_hosts(8, 250))
    for _ in r.rounds():
        r.storm(10, {**CRASHES, **DISKS, **LIES})
        r.seize()
        r.await_saves()


@scenario
def rolling_upgrade(r: Run) -> None:
    """A cluster of the release in --old, which has parcels already, is upgraded one node at a time in any order, while others fail."""
    w = r.world
    if not w.old or w.tool(f"{w.old}/shardwitness", "tail", "--help", check=False)[0] != 0:
        raise MachineLacks("--old is not 0d4cc111 or later")
    new = w.program.removesuffix("/shardwitness")
    w.program, w.swlab = f"{w.old}/shardwitness", f"{w.old}/swlab"
    r.begin(relays=r.dice.choice([2, 3]))
    w.program, w.swlab = f"{new}/shardwitness", f"{new}/swlab"
    r.tails.begin()
    event = w.record.add("upgrade", t0=now(), t1=now())
    nodes = r.servers + r.relays + r.hosts()
    for step, node in enumerate(r.dice.sample(nodes, len(nodes))):
        with r.on(do.upgrade, [node], programs=new, clean=r.dice.random() < 0.5):
            r.sleep(0, 2)
        event["t1"] = now()
        r.await_saves()
        if step % 5 == 4:
            r.storm(r.seconds / 8, {"server kill": 2, "server wipe": 1, "server rollback": 1, "server lie": 1, "relay kill": 1, "host kill": 2})
            if r.readers.await_settled(r.servers, "during an upgrade"):
                r.from_four(r.some_servers(4))


class Leaps:
    """Gives all programs one clock, which leaps while the hosts are stopped. So hours and days pass, and no clock is wrong."""

    def __init__(self, r: Run) -> None:
        self.run, w = r, r.world
        programs = Clocks(w)
        self.clock = Clock(f"{w.folder}/calendar")
        w.program, w.swlab, self.overlay = programs.program, programs.swlab, programs.overlay
        w.environment["CLOCK_ERROR_FILE"] = self.clock.path

    def advance(self, seconds: float) -> None:
        Calendar.ahead += int(seconds)
        self.clock.set_error(Calendar.ahead)

    def leap(self, seconds: Callable[[], float]) -> None:
        r = self.run
        r.readers.end()
        with r.on(do.stop, r.hosts()):
            r.readers.await_settled(r.servers, "before time leaps")
            with r.readers.asking_status:
                self.advance(seconds())
            r.world.record.add("days pass", offset=0, t0=now())
            r.readers.await_settled(r.servers, "after time has leapt")
        r.await_saves()
        r.begin_reading()


def until_minute(minute: float) -> float:
    """Returns the seconds until the clock next shows that minute."""
    return (minute * 60 - now()) % HOUR


class Expiry:
    """One visit to the authority, which goes by its sightings."""

    def __init__(self, r: Run) -> None:
        self.world = w = r.world
        self.mine = ["--cluster", w.readers_cluster, "--identity", r.readers.identity, "--timeout", "5s"]
        self.answers, self.cuts = (f"{w.folder}/{name}-{next(w.serials)}" for name in ("answers", "cuts"))
        self.event = w.record.add("expiry", young_since=now() - DAY, held=None, steps=[], t0=now(), t1=None)
        self.step("ask", *self.mine, "--out", self.answers)
        self.step("sign", "--authority", w.authority, self.answers, "--out", self.cuts, "--yes")

    def step(self, *args: str) -> None:
        code, said = self.world.tool(self.world.program, "expire", *args, check=False)
        self.event["steps"].append([args[0], code, said[-700:]])

    def publish(self) -> None:
        self.step("publish", *self.mine, self.cuts)


class Hold:
    """A legal hold on one host. It is to keep all that a rebuild returns when this is made."""

    def __init__(self, r: Run, host: str, how: str) -> None:
        self.run, self.host, self.name = r, host, f"case-{next(r.world.serials)}"
        self.flags = ["--quiet"] if r.dice.random() < 0.5 else []
        cuts = r.readers.rebuild(host)["report"].get("cuts", [])
        self.event = r.world.record.add("hold", host=host, how=" ".join([how, *self.flags]), t0=now(), t1=None, released=None,
                                        first_kept={str(cut["life"]): cut["first_seq"] for cut in cuts})

    def place(self) -> None:
        w = self.run.world
        code, said = w.tool(w.program, "hold", self.name, "--authority", w.authority, "--hosts", self.host, "--yes", *self.flags, check=False)
        if code not in (0, 3) or w.publish() not in (0, 3):
            raise HarnessError(f"a hold was not placed: {said}")

    def is_in_force(self) -> None:
        self.event["t1"] = now()

    def release(self) -> None:
        self.event["released"] = now()
        self.run.world.sign("release", self.name, "--yes")
        self.run.world.publish()


@contextlib.contextmanager
def away(r: Run, servers: list[Server]) -> Iterator[None]:
    with r.on(r.dice.choice([do.kill, do.pause, do.cut]), servers):
        r.readers.await_settled([s for s in r.servers if s not in servers], "while some are away", 30)
        yield


def stop_and_list(r: Run, host: Emitter) -> dict:
    """Ends a host's epoch, and returns its line in the list of hosts."""
    with r.on(do.stop, [host]):
        return next(row for row in r.readers.listing("hosts")["answer"]["lives"] if row["host"] == host.host)


def try_to_lose(r: Run, host: str) -> None:
    """Has three servers lose their disks. Then reads a host from those and four more, of which three lie, and from images."""
    order = r.some_servers(10)
    for server in order[:3]:
        r.faults.attempt(r.dice.choice([do.wipe, do.rollback]), server, 0)
    r.readers.await_settled(r.servers, "after disks were lost under a hold")
    with r.liars(order[3:6], QUICK_LIES):
        r.readers.rebuild(host, evidence=True, second=True)
        with r.on(do.kill, order[6:9]):
            r.readers.rebuild(host, flags=["--patience", "4s"])["has_four_holders"] = True
    r.seize()
    r.readers.await_settled(r.servers, "after a seizure")


@scenario
def holds(r: Run) -> None:
    """Open and quiet holds come before cuts are signed, before they are published, or just after, while servers are away and lose disks."""
    hold_and_cut(r, Leaps(r))


@scenario
def remote_holds(r: Run) -> None:
    """The same, while segments move to a remote store within seconds."""
    leaps = Leaps(r)
    store = RemoteStore(r.world, leaps.overlay)
    r.world.fit_server = lambda server: store.fit(server, directly=True)  # its reads would take all of the proxy's time
    hold_and_cut(r, leaps)


def hold_and_cut(r: Run, leaps: Leaps) -> None:
    w = r.world
    r.readers.rest = 3
    r.begin(hosts=uneven_hosts(5, 60))
    w.sign("retain", 1, "--yes")
    w.publish()

    def two_days_pass() -> None:
        leaps.leap(lambda: 2 * DAY)
        r.readers.await_settled(r.servers, "before an expiry")

    leaps.leap(lambda: 0)
    Expiry(r)  # the first sighting
    placed = []
    for how, host in zip(r.dice.sample(["before the signing", "before the publishing", "after the publishing"], 3), r.dice.sample(r.hosts(), 3)):
        two_days_pass()
        placed.append(hold := Hold(r, host.host, how))
        with away(r, r.some_servers(r.dice.randint(1, 3))):
            if how == "before the signing":
                hold.place()
            expiry = Expiry(r)
            if how == "before the publishing":
                hold.place()
            expiry.publish()
            if how == "after the publishing":  # nothing is erased while a server is away
                r.sleep(0, 3)
                hold.place()
        r.readers.await_settled(r.servers, "after a hold")
        hold.is_in_force()
        try_to_lose(r, host.host)
        if r.dice.random() < 0.5:
            placed.pop(0).release()
    for hold in placed:
        hold.release()
    two_days_pass()
    expiry = Expiry(r)
    expiry.publish()
    expiry.event["t1"] = now()


@scenario
def held_purge(r: Run) -> None:
    """A purge is published while servers are away, and a hold overtakes it. After the release it is carried out."""
    r.begin(hosts=uneven_hosts(5, 150))
    w, host = r.world, r.dice.choice(r.hosts())
    row = stop_and_list(r, host)
    r.storm(10, {**HOSTS, "server kill": 3})
    r.await_saves()
    r.renew(host.host)
    r.readers.await_settled(r.servers, "before a purge")
    hold = Hold(r, host.host, "after a purge")
    event = w.record.add("purge", host=host.host, life=1, kept=row["last_seq"], t0=now(), t1=None)
    purge = ["purge", host.host, "--life", 1, "--from-epoch", row["epoch"] + 1, "--yes"]
    with away(r, r.some_servers(r.dice.randint(1, 3))):
        w.sign(*purge)
        w.publish()
        r.sleep(0, 3)
        hold.place()
    r.readers.await_settled(r.servers, "after a hold")
    if hold.flags:  # the servers keep the entries, but a rebuild goes by the cluster file
        try_to_lose(r, host.host)
        hold.flags = []
        hold.place()
    hold.is_in_force()
    try_to_lose(r, host.host)
    with away(r, r.some_servers(3)):
        hold.release()
        w.sign(*purge)
        w.publish()
    r.readers.await_settled(r.servers, "after a release")
    event["t1"] = now()
    r.storm(5, DISKS)


@scenario
def hours(r: Run) -> None:
    """Hosts write across the edges of three hours, which an indexer takes among faults. Searches with its index are compared with plain ones."""
    w, leaps = r.world, Leaps(r)
    leaps.advance(until_minute(59))
    first_hour = now() // HOUR * HOUR
    r.readers.rest = 15
    r.begin(hosts=uneven_hosts(10, 15, [["stdin"], ["stdin"], ["relp", "file"]]))  # RELP has refusals, and one near an edge has the hour read
    w.sign("retain", 1, "--yes")
    w.publish()
    index, purged = Index(r.readers, first_hour), r.dice.choice(r.hosts())
    menu = {"server kill": 3, "server pause": 1, "server wipe": 1, "server rollback": 1, "server lie": 2, "relay kill": 1}

    def fail_until(minute: float) -> None:
        end = now() + until_minute(minute)
        while now() < end:
            r.storm(min(20, end - now()), menu, gap=8)

    fail_until(2.2)
    for hour in range(2):
        leaps.leap(lambda: until_minute(57))
        if hour == 0:
            Expiry(r)  # a sighting, up to which the index's hours are later cut
            row = stop_and_list(r, purged)
        with r.on(do.kill, r.dice.sample(r.hosts(), 1)):
            indexing = w.thread(index.build, now() // HOUR * HOUR, r.dice.uniform(0.1, 1))
        fail_until(2.2)
        indexing.join()
    end = now() // HOUR * HOUR
    leaps.leap(lambda: HOUR)  # a search reads on for as long as a stop has lasted, and two searches must find the same there
    r.readers.end()
    with r.liars(r.some_servers(3), QUICK_LIES):
        for _ in range(3):
            index.build(end, r.dice.uniform(0.1, 1.5))
        index.build(end)
    ask_the_index(r, index, leaps, end, row)
    if not any(e["kind"] == "indexed" and (e["indexed"]["report"] or {}).get("index", {}).get("entries_unread") for e in w.record.events):
        raise HarnessError("the index spared nothing")


def ask_the_index(r: Run, index: Index, leaps: Leaps, end: float, purged: dict) -> None:
    w = r.world

    def compare(why: str) -> None:
        edges = [index.since + n * HOUR for n in range(4)]
        index.compare(why, index.since, end)
        for _ in range(4):
            since, until = sorted(r.dice.sample(edges, 2))
            index.compare(why, since + r.dice.choice([0, 0, -30.5, 60.25]), until + r.dice.choice([0, 0, -30.5, 60.25]))

    r.readers.await_settled(r.servers, "before searches with an index")
    compare("plain")
    with r.liars(r.some_servers(3), QUICK_LIES):
        compare("three liars")
    r.readers.await_settled(r.servers, "after three liars")
    r.renew(purged["host"])
    compare("a new life")
    w.record.add("purge", host=purged["host"], life=1, kept=purged["last_seq"], t0=now(), t1=None)
    w.sign("purge", purged["host"], "--life", 1, "--from-epoch", purged["epoch"] + 1, "--yes")
    w.publish()
    r.readers.await_settled(r.servers, "after a purge")
    compare("a purge")
    index.damage()
    compare("damaged files")
    leaps.leap(lambda: DAY + HOUR)
    Expiry(r).publish()
    r.readers.await_settled(r.servers, "after a cut")
    compare("a cut")
