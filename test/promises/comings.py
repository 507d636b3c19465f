"""Judges what is said of hosts that come and go: 'absent', 'retired', the watcher's states, and the registrar's answers."""

import math

from record import seconds

SILENT_AFTER = 20  # watch --silent-after, in seconds
LATE = 30  # seconds after its host's death in which a batch may still reach the servers
GONE = ("absent", "retired")


class Comings:
    def __init__(self, judge):
        self.judge, self.of, self.expect = judge, judge.of, judge.expect

    def notices(self, life, e):
        """The commands that may have retired a life by the end of a question, and that nothing had surely voided by its start."""
        j, runs = self.judge, self.judge.runs_of(life)
        if not runs or any(r["t1"] and r["t1"] < e["t0"] for r in self.of["registrar revoked"]):
            return []
        return [c for c in self.of["registrar"] if c["host"] == life[0] and c["command"] != "enroll" and c["t0"] < e["t1"]
                and runs[0]["t0"] < (c["t1"] or math.inf)
                and not any(run["t0"] > (c["t1"] or math.inf) and j.has_saved(run, before=e["t0"]) for run in runs)]

    def has_true_times(self, host):
        return not self.judge.wrong_clocks(host) and not self.of["expiry"] and not any(life[0] == host for life in self.judge.stolen)

    def check_gone(self, e, host, verdict):
        """Each life that had saved something by the window's end must have been retired: before the window, or for 'retired' by its end."""
        j, window = self.judge, e.get("window", {})
        since, end = window.get("since", 0), window.get("until", math.inf)
        for life in j.lives_of(host):
            if not j.saved_through(life, e["t0"]):
                continue
            inside = [n for n, entry in j.streams[life].items() if since < entry[5] < end]
            dates = [math.floor(c["t0"]) for c in self.notices(life, e)]  # a date is in whole seconds
            runs = [run for run in j.runs_of(life) if j.has_saved(run, before=e["t0"]) or run["t0"] < e["t1"] and run.get("code") in (0, 75)]
            is_after = not j.saved_through(life, end) and not inside
            is_before = any(t < since for t in dates) and not inside
            ended = verdict == "retired" and any(t < end for t in dates) and not (runs and j.lacks_clean_end(runs[-1], e))
            self.expect([121, 122], is_after or is_before or ended,
                        lambda: f"{j.name(e)} calls {host} {verdict}, but life {life[1]} has {len(inside)} entries in it, and notices of {[j.at(t) for t in dates]}")

    def due_verdict(self, e, host):
        """Returns 'absent' or 'retired' if the record leaves no other answer."""
        j, window = self.judge, e["window"]
        lives = [life for life in j.lives_of(host) if any(run["t0"] < e["t1"] for run in j.runs_of(life))]
        if not j.calm(e) or not self.has_true_times(host) or "until" not in window or any(u["t1"] > e["t0"] for u in self.of["upgrade"]):
            return None
        if not lives or any(j.may_be_damaged(life, e["t1"]) or not j.saved_through(life, e["t0"]) for life in lives) or j.faulty(0, e["t1"], {"rekey"}):
            return None
        verdict = "absent"
        for life in lives:
            runs = j.runs_of(life)
            if window["until"] < runs[0]["t0"]:
                continue
            # A notice does not spread, so four of the servers that took it must have kept it, and must answer.
            dates = [c["t1"] for c in self.notices(life, e) if c["code"] == 0 and (runs[-1]["t1"] or math.inf) < c["t0"] and c["t1"] < e["t0"]
                     and len(j.faulty(c["t0"] - 3, c["t1"]) | j.lost_disks(c["t0"], e["t1"]) | j.faulty(e["t0"] - 3, e["t1"])) <= 6]
            if not dates or any(run["code"] != 0 for run in runs) or any(r["t0"] < e["t1"] for r in self.of["registrar revoked"]):
                return None
            if min(dates) < window.get("since", 0):
                continue
            if len(lives) > 1 or window["until"] < min(dates) or not any(j.in_window(window, entry) for entry in j.streams[life].values()):
                return None
            verdict = "retired"
        return verdict

    def check_rebuild(self, r):
        verdict = r["report"]["verdict"]
        if verdict in GONE:
            self.check_gone(r, r["host"], verdict)
        if due := self.due_verdict(r, r["host"]):
            self.expect(121, verdict == due, f"{self.judge.name(r)} is {verdict}, and not {due}")

    def check_lists(self, e, summary):
        for verdict in GONE:
            hosts = summary.get(f"{verdict}_hosts", [])
            if count := summary["hosts_by_verdict"].get(verdict, 0) or hosts:
                self.expect(121, len(hosts) == count, f"{self.judge.name(e)} has {summary['hosts_by_verdict']}, and lists {hosts} as {verdict}")
            for host in hosts:
                self.check_gone(e, host, verdict)

    def states_allowed(self, e, host):
        """The states that the watcher may show for a host, or None if the record cannot tell."""
        j = self.judge
        lives = [life for life in j.lives_of(host) if any(run["t0"] < e["t1"] for run in j.runs_of(life))]
        if not lives:
            return {"never-seen"}
        if not self.has_true_times(host) or any(j.revoked(life, e["t1"]) for life in lives[-1:]) or not j.saved_through(lives[-1], e["t0"]):
            return None
        states = set()
        for life in reversed(lives):
            run = [run for run in j.runs_of(life) if run["t0"] < e["t1"]][-1]
            since = e["t1"] - SILENT_AFTER + 2
            sends = [s for s in self.of["send"] if s["emitter"] == run["emitter"]]
            # The repeat of such a request may be confirmed on the strength of its first try, and bring the servers nothing (79).
            in_doubt = {(s["client"], s["first"]) for s in sends
                        if s["answer"] == "doubt" and s["t0"] <= since and s["client"].endswith(("/http", "/otlp", "/bulk"))}
            is_busy = any(s["answer"] == "saved" and since < s["t0"] and s["t1"] < e["t0"] and (s["client"], s["first"]) not in in_doubt for s in sends)
            if run["t1"] and run["t1"] < e["t0"] and run["code"] == 0:
                states |= {"stopped"}
            elif not j.lacks_clean_end(run, e):
                states |= {"running", "silent", "stopped"}
            elif is_busy:
                states |= {"running"}
            elif (run["t1"] or math.inf) < e["t0"] - SILENT_AFTER - LATE and len(j.faulty(e["t0"] - SILENT_AFTER - LATE, e["t1"])) <= 3:
                states |= {"silent"}
            else:
                states |= {"running", "silent"}
            if not self.notices(life, e):
                return states
        return states | {"retired"}

    def check_watch(self, e):
        j = self.judge
        name, rows = j.name(e), {row["host"]: row for row in e["rows"]}
        if len(j.silent(e["t0"], e["t1"])) >= 4:
            self.expect(81, e["code"] == 3, f"{name} had at most six servers, and exits {e['code']}")
        if e["code"] == 3 and not j.calm(e):
            return
        self.expect(81, e["code"] == 5, f"{name} has a host that never wrote in its inventory, and exits {e['code']}: {e['said'][-200:]}")
        wanted = {life[0] for life in j.hosts_that_saved(e["t0"])} | set(e["inventory"])
        self.expect(81, wanted <= set(rows) <= wanted | {x["host"] for x in j.emitters.values()}, f"{name} lists {sorted(rows)}")
        for host, row in rows.items():
            if states := self.states_allowed(e, host):
                needs_look = row["state"] != "running" and (row["state"] != "retired" or host in e["inventory"])
                self.expect(81, row["state"] in states and row["needs_look"] == needs_look, f"{name} has {row}, and not one of {sorted(states)}")

    def check_registrar(self):
        j = self.judge
        for e in self.of["registrar"]:
            if e["t1"]:
                self.expect(115, e["code"] == 0 or e["code"] == 3 and not j.calm(e), f"{e['command']} by the {j.name(e)} exits {e['code']}: {e['said']}")
        for e in self.of["enrolled"]:
            self.expect(115, e["given"] == e["life"], f"life {e['life']} of {e['host']} was given the number {e['given']} at {j.at(e['t0'])}")
        for e in self.of["impostor"]:
            self.expect(116, e["counts"] and not e["counts"]["saved"] and e["code"] != 0, f"the {j.name(e)}, {e['why']}, exits {e['code']} with {e['counts']}")

    def check(self):
        def within_margin(kind):
            return [e for e in self.of[kind] if not self.judge.beyond_margin(e)]

        for r in within_margin("rebuild"):
            if r["report"] and not r["barred"]:
                self.check_rebuild(r)
        for e in within_margin("audit") + within_margin("all"):
            if summary := e.get("answer") or e.get("summary"):
                self.check_lists(e, summary)
        for e in within_margin("find"):
            if "until" not in e["window"] and (e["report"] or {}).get("until"):  # the search has chosen an end, and says which
                e = {**e, "window": {**e["window"], "until": seconds(e["report"]["until"])}}
            for verdict in GONE:
                for host in (e["report"] or {}).get(f"{verdict}_hosts", []):
                    self.check_gone(e, host, verdict)
        for e in within_margin("watch"):
            self.check_watch(e)
        self.check_registrar()
