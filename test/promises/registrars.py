"""A provisioning system, or the thief of its key."""

import contextlib
import json
import shutil
import subprocess
import time

from record import now
from world import Emitter, Process


class Registrar:
    def __init__(self, world):
        w = self.world = world
        self.folder, request, grant = f"{w.lab}/registrar", f"{w.folder}/registrar.json", f"{w.folder}/registrar.pem"
        w.tool(w.program, "keygen", "registrar", "provisioning", "--identity", self.folder, out=request)
        w.tool(w.program, "delegate", "--authority", w.authority, "--hosts", "*", "--days", 1, request, out=grant)
        w.publish(everywhere=True)
        w.tool(w.program, "install", "--cluster", w.cluster, "--identity", self.folder, grant)

    def run(self, command, host, argument, out=None, seconds=90):
        """Repeats a command for as long as too few servers answer. Returns whether it has succeeded."""
        w, end = self.world, now() + seconds
        while True:
            event = w.record.add("registrar", command=command, host=host, t0=now(), t1=None, code=None)
            code, said = w.tool(w.program, "registrar", command, "--cluster", w.readers_cluster, "--identity", self.folder, argument,
                                *(["--out", out] if out else []), check=False)
            event.update(code=code, said=said[-400:], t1=now())
            if code != 3 or now() > end:
                return code == 0
            time.sleep(1)

    def sign(self, command, host, folder):
        """Sets a host up with new keys. Returns the number of its life, or None if the registrar has failed."""
        w = self.world
        request, answers = f"{w.folder}/request-{next(w.serials)}", f"{w.folder}/enrollments-{next(w.serials)}"
        setup = [w.program, "setup", "host", host, "--cluster", w.readers_cluster, "--identity", folder]
        w.tool(*setup, out=request, check=False)
        if not self.run(command, host, request, answers):
            return None
        _, said = w.tool(*setup, f"{answers}/{host}.pem")
        shutil.copy(w.readers_cluster, f"{folder}/cluster.json")
        return int(said.rpartition("life ")[2].strip(".\n"))

    def enroll(self, host, inputs, rate=30):
        """Returns the emitter of the host's next life, not yet begun, or None. Each earlier life must have saved something."""
        w = self.world
        life = 1 + max((e.life for e in w.emitters if e.host == host), default=0)
        emitter = Emitter(w, host, life, f"{host}.{life}", inputs, rate, [])
        if given := self.sign("reinstall" if life > 1 else "enroll", host, emitter.folder):
            w.record.add("enrolled", host=host, life=life, given=given, t0=now())
        return emitter if given == life else None

    def retire(self, host):
        return self.run("retire", host, host)

    def revoke(self):
        event = self.world.record.add("registrar revoked", t0=now(), t1=None)
        self.world.sign("revoke", "registrar", "provisioning")
        self.world.publish()
        event["t1"] = now()


class Impostor:
    """Keys that a stolen registrar has signed for, and which must never save anything. No client sends its lines, so the judge takes them for false."""

    def __init__(self, registrar, host):
        w = self.world = registrar.world
        self.host, self.name = host, f"impostor-{next(w.serials)}"
        self.folder = f"{w.lab}/{self.name}"
        self.life = registrar.sign("enroll", host, self.folder)

    def write(self, why, hidden_from=()):
        w, rule, t0 = self.world, next(self.world.serials), now()
        w.order(rule=rule, node=self.name, peers=[node.name for node in hidden_from] or ["nobody"])
        emit = [w.program, "emit", "--cluster", f"{self.folder}/cluster.json", "--identity", self.folder, "--timeout", "6s"]
        with open(f"{w.logs}/{self.name}.log", "ab") as log:  # the shell waits until the proxy knows the process
            process = Process(w, self.name, ["sh", "-c", 'read go; exec "$@"', "sh", *emit], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        out = b""
        with contextlib.suppress(subprocess.TimeoutExpired):
            out, _ = process.popen.communicate(b"\n" + b"a false line\n" * 50, 60)
        code = process.end()
        w.order(lift=rule, reset=True)
        w.record.add("impostor", host=self.host, why=why, code=code, counts=json.loads(out.splitlines()[-1]) if out else None, t0=t0, t1=now())
