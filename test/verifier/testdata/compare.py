"""compare.py SHARDWITNESS CLUSTER BUNDLE...: runs both verifiers on each bundle, and fails if they differ.

It prints each bundle's exit code, and then how many bundles had each kind of finding.
"""

import contextlib
import io
import json
import subprocess
import sys
import tempfile
from collections import Counter, namedtuple
from datetime import datetime
from pathlib import Path

import verify

Outcome = namedtuple("Outcome", "exit entries report messages")


def outcome(run, cluster, bundle, form):
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder, "report.json")
        code, entries, messages = run(["--cluster", cluster, "--format", form, "--report", str(report), bundle])
        return Outcome(code, entries, None if code in (1, 2) else json.loads(report.read_text()), messages)


def first_verifier(arguments):
    done = subprocess.run([sys.argv[1], "verify", *arguments], capture_output=True)
    return done.returncode, done.stdout, done.stderr.decode()


def second_verifier(arguments):
    with contextlib.redirect_stderr(io.StringIO()) as messages:
        out = io.BytesIO()
        return verify.main(arguments, out), out.getvalue(), messages.getvalue()


def covered(report):
    """The findings as (kind, life, first, last), with ranges that touch joined. A place has no last."""
    joined, places = [], set()
    for kind, life, first, last in sorted((f["kind"], f["life"], f["first"], f.get("last", 0)) for f in report["findings"]):
        if not last:
            places.add((kind, life, first, None))
        elif joined and joined[-1][:2] == (kind, life) and first <= joined[-1][3] + 1:
            joined[-1] = (*joined[-1][:3], max(last, joined[-1][3]))
        else:
            joined.append((kind, life, first, last))
    return places | set(joined)


def times(finding: dict) -> list[str]:
    """The two verifiers write a time with different numbers of decimals."""
    fields = ("since", "until", "since_witnessed", "until_witnessed")
    return [str(datetime.fromisoformat(finding[field])) if field in finding else "" for field in fields]


def sources(report):
    """All that the findings about inputs say."""
    return sorted((f["life"], f["first"], f.get("source", ""), f["trouble"], f.get("cause", ""), f.get("count", 0), times(f))
                  for f in report["findings"] if f["kind"] == "source")


def unsaved(report):
    """The numbers that are missing, and may yet arrive."""
    return {(f["life"], f["first"], f["count"]) for f in report["findings"] if f["kind"] == "open-end" and "count" in f}


def stops(report):
    """All that the findings about stops say."""
    return sorted((f["life"], f["first"], f.get("ongoing", False), f.get("cause", ""), f.get("count", 0), times(f))
                  for f in report["findings"] if f["kind"] == "stopped")


def differences(first, second):
    if first.exit != second.exit:
        yield f"exit {first.exit} in Go and {second.exit} in Python:\n{first.messages}{second.messages}"
    if not first.report or not second.report:
        # Each stops where it finds that the bundle is bad, and one may have got further.
        if not first.entries.startswith(second.entries) and not second.entries.startswith(first.entries):
            yield "different entries before the refusal"
        return
    if first.entries != second.entries:
        lines = zip(first.entries.split(b"\n"), second.entries.split(b"\n"))
        yield f"different entries: {next(((a[:400], b[:400]) for a, b in lines if a != b), None)}"
    if "exhibit_sha256" in first.report:
        a, b = (report | {"made": datetime.fromisoformat(report["made"]), "verified_with": ""} for report in (first.report, second.report))
        for line in a["lines"] + b["lines"]:
            line["existed_by"] = "existed_by" in line and datetime.fromisoformat(line["existed_by"])
        if a != b:
            yield f"the exhibit's report is {a} in Go and {b} in Python"
        return
    for disclosure in first.report.get("evidence_discloses", []):
        disclosure.pop("since", None)  # only the first verifier gives the times
        disclosure.pop("until", None)
    for report in (first.report, second.report):
        for gap in report.get("scope", {}).get("gaps", []):
            gap["since"], gap["until"] = times(gap)[:2]
    for field in second.report.keys() - {"findings"} | {"life", "purges", "cuts", "evidence_discloses", "sources", "inputs", "scope"}:
        if first.report.get(field) != second.report.get(field):
            yield f"{field} is {first.report.get(field)} in Go and {second.report.get(field)} in Python"
    if stops(first.report) != stops(second.report):
        yield f"stops are {stops(first.report)} in Go and {stops(second.report)} in Python"
    if sources(first.report) != sources(second.report):
        yield f"sources are {sources(first.report)} in Go and {sources(second.report)} in Python"
    if unsaved(first.report) != unsaved(second.report):
        yield f"not yet arrived are {unsaved(first.report)} in Go and {unsaved(second.report)} in Python"
    a, b = covered(first.report), covered(second.report)
    if a != b:
        yield f"findings only in Go: {sorted(a - b, key=str)}; only in Python: {sorted(b - a, key=str)}"


def main():
    cluster, bundles = sys.argv[2], sys.argv[3:]
    exits, kinds, agree = [], Counter(), True
    for n, bundle in enumerate(bundles):
        form = "raw" if n % 4 == 3 else "jsonl"
        first, second = outcome(first_verifier, cluster, bundle, form), outcome(second_verifier, cluster, bundle, form)
        for difference in differences(first, second):
            print(f"{bundle}: {difference}", file=sys.stderr)
            agree = False
        exits.append(second.exit)
        kinds.update({finding["kind"] for finding in second.report.get("findings", [])} if second.report else {})
    print(json.dumps({"exits": exits, "kinds": kinds}))
    return not agree


if __name__ == "__main__":
    sys.exit(main())
