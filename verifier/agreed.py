"""A marked record that opens is agreed, and rules out its rivals that do not open: R21."""

from collections.abc import Iterable

from bundle import Batch, Branch, Dossier
from chain import Checkpoint, Header


def are_rivals(a: Header, b: Header) -> bool:
    """R9, for two headers under one checkpoint."""
    if a.index == b.index:
        return a.fingerprint != b.fingerprint
    earlier, later = (a, b) if a.index < b.index else (b, a)
    return earlier.next_seq > later.first_seq


class Ruling:
    """All that is agreed, and that the records of one dossier can be rivals of."""

    def __init__(self, dossier: Dossier, earlier_below: int) -> None:
        self.epoch, self.next_agreed = dossier.epoch, dossier.next_agreed
        self.earlier_below = earlier_below  # agreed records of earlier epochs have used the numbers below this one
        marked = [br for br in dossier.branches if br.checkpoint.marked and not br.lack]
        # If two open, more than three servers have failed, and neither is taken for agreed.
        self.own: Checkpoint | None = marked[0].checkpoint if len(marked) == 1 else None
        self.opened: list[Batch] = [b for b in marked[0].batches if b.opens] if self.own else []
        used = [self.own.first_seq] + [b.next_seq for b in self.opened] if self.own else []
        self.agreed_below: int = max([earlier_below] + used)

    def has_rival_in_epoch(self, header: Header) -> bool:
        if not self.own:
            return False
        return header.checkpoint != self.own.hash or any(are_rivals(header, b) for b in self.opened)

    def takes_next_numbers(self, checkpoint: Checkpoint, next_seq: int) -> bool:
        later = self.next_agreed
        return later is not None and next_seq > later.first_seq and later.enrollment.digest == checkpoint.enrollment.digest

    def rules_out_checkpoint(self, br: Branch) -> bool:
        c = br.checkpoint
        has_rival = self.own is not None or c.first_seq < self.earlier_below or self.takes_next_numbers(c, c.first_seq)
        return bool(br.lack) and has_rival

    def rules_out_batch(self, br: Branch, b: Batch) -> bool:
        if b.opens:
            return False
        return self.has_rival_in_epoch(b) or b.first_seq < self.earlier_below or self.takes_next_numbers(br.checkpoint, b.next_seq)

    def rules_out_end(self, checkpoint: Checkpoint, headers: Iterable[Header]) -> bool:
        """Whether a signed end is of a chain that has an agreed rival."""
        if checkpoint.epoch > self.epoch:
            return checkpoint.first_seq < self.agreed_below
        if checkpoint.epoch < self.epoch or not self.own:
            return False
        return checkpoint.hash != self.own.hash or any(self.has_rival_in_epoch(header) for header in headers)
