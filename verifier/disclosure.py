"""Adds up what a bundle gives away, whatever was asked for: docs/formats/reports.md."""

from collections import Counter

COUNTS = ("epochs", "entries", "entries_elsewhere", "unclosed_epochs")


class Disclosures:
    def __init__(self):
        self.counts = {}  # a Counter for each life
        self.numbers = {}  # the lowest and the highest of each life

    def add(self, dossier):
        for branch in dossier.branches:
            if not branch.lack:
                self.add_branch(dossier.life, branch)

    def add_remainder(self, remainder):
        readable = sum(b.count for branch in remainder.branches for b in branch.batches if b.contents)
        if readable:
            self.counts.setdefault(remainder.life, Counter()).update(entries=readable)

    def add_branch(self, life, branch):
        first = branch.checkpoint.first_seq
        end = max([first] + [b.next_seq for b in branch.batches])
        opened = [b for b in branch.batches if b.contents]
        readable = sum(b.count for b in opened)
        closed = any(b.contents.close for b in opened)
        self.counts.setdefault(life, Counter()).update(
            epochs=1, entries=readable, entries_elsewhere=max(end - first - readable, 0), unclosed_epochs=int(not closed))
        if end > first:
            lowest, highest = self.numbers.get(life, (first, end - 1))
            self.numbers[life] = min(lowest, first), max(highest, end - 1)

    def report(self):
        lives = []
        for life, counts in self.counts.items():
            numbers = dict(zip(("first", "last"), self.numbers.get(life, ())))
            lives.append({"life": life} | {name: counts[name] for name in COUNTS} | numbers)
        return lives

    def sentences(self):
        total = sum(self.counts.values(), Counter())
        yield f"The evidence discloses {total['entries']} entries to whoever has it: it holds the secrets of {total['epochs']} epochs."
        if total["entries_elsewhere"]:
            yield f"They also open {total['entries_elsewhere']} entries whose ciphertext is not in it."
        if total["unclosed_epochs"]:
            yield f"{total['unclosed_epochs']} of the epochs have no sealed end in it: their secrets also open whatever else was written there."
