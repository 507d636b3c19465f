"""Who holds a position where agreement does not decide: docs/protocol/unmarked.md."""

from bundle import AWAITED, Branch, Dossier, LoweredCut
from notation import QUORUM

SUSPENDED = 2**32 - 1  # the epoch of a suspended purge


class Contests:
    """The part of life.Life that chooses among the candidates which agreed.py has left. An honest host has only one."""

    # The emitter's receipts (R21).

    def decisive(self) -> list:
        """Those ahead that may decide between rivals. A thief can have seven receipts for an unmarked rival."""
        return [r for r in self.ahead() if self.case.brief.trusts_receipts or r.checkpoint.marked]

    def doubtful(self) -> list:
        """The others. What they name is one more branch of a fork."""
        return [r for r in self.ahead() if not (self.case.brief.trusts_receipts or r.checkpoint.marked)]

    def may_have_unheard_rival(self, br: Branch) -> bool:
        """R37: with fewer than seven servers, all honest holders of what the host saved in its place may be away."""
        return not br.checkpoint.marked and min(self.heard, self.stated) < QUORUM

    # What a purge may have taken (R27).

    def has_suspended_purge(self) -> bool:
        return any(p.from_epoch == SUSPENDED for p in self.purges)

    def needs_later_epochs(self, br: Branch) -> bool:
        return not br.checkpoint.marked and self.case.brief.knows_uncheckable

    def uncheckable_above(self, d: Dossier, br: Branch) -> int:
        """Purged epochs could have made a fork of a batch that ends above this number."""
        if not self.purges or not self.needs_later_epochs(br):
            return 2**64
        precedes = any(p.from_epoch == d.epoch + 1 for p in self.purges) or self.has_suspended_purge()
        has_rival = any(other is not br and not other.lack for other in d.branches) and not self.unbeatable(d)
        return 0 if precedes or has_rival else d.contested_from or 2**64

    def note_uncheckable(self, br: Branch, is_uncheckable: bool) -> None:
        self.is_uncheckable = is_uncheckable
        may_lack_rivals = is_uncheckable or self.needs_later_epochs(br) and self.has_suspended_purge()
        if may_lack_rivals and (not self.passed or self.watch.awaits()):
            self.may_reach_purge = True

    # Rival checkpoints (R21).

    def unbeatable(self, d: Dossier) -> bytes | None:
        """The checkpoint that no receipts of a rival can beat: a signed cut's (R33), or one that is agreed and has sealed receipts."""
        if d.epoch == self.kept and not isinstance(self.cut, LoweredCut):
            return self.cut.checkpoint
        agreed = [br for br in d.branches if br.checkpoint.marked and not br.lack]
        if len(d.branches) > 1 and len(agreed) == 1 and agreed[0].witnessed is not None:
            return agreed[0].hash
        return None

    def choose(self, d):
        """Returns the branch that stands, if exactly one does, and reports the others."""
        named = {r.header.checkpoint for r in self.decisive() if r.checkpoint.epoch == d.epoch}
        sealed = [br for br in d.branches if br.witnessed is not None]
        chosen = [br for br in sealed if br.hash in named or br.heir]  # a thief may have counted a stale receipt (R36)
        saved = named | {br.hash for br in chosen or sealed}
        winner = self.unbeatable(d)
        if winner:
            saved = {winner}
        doubtful = [] if winner else self.doubtful()
        claimed = {r.header.checkpoint for r in doubtful if r.checkpoint.epoch == d.epoch}
        forked = max([self.forked] + [r.header.next_seq for r in doubtful if r.checkpoint.epoch < d.epoch])
        parents, self.barred = self.barred, {}
        unaccepted = self.hole_start or self.next  # the numbers before a fork are nobody's
        standing, forks, awaits_rival = [], [], False
        for br in d.branches:
            c = br.checkpoint
            parent = parents.get(c.prev_checkpoint)
            too_far = len(d.branches) > 1 and self.position[0] and c.first_seq > self.epoch_start + (d.epoch - self.position[0]) * 2**20
            reuses = c.first_seq < max(unaccepted, self.reserved)
            would_lose = br.hash not in saved and (saved or parent == "inserted")
            loses = would_lose and br.hash not in claimed
            has_claimed_rival = bool(claimed) and br.hash not in claimed
            awaited = (not winner and br.witnessed is None
                       and (d.receipts_awaited or any(part.lack == AWAITED for part in [br, *br.batches])))
            if reuses:  # what has reserved its numbers may be a thief's
                is_saved = br in sealed or br.hash in named
                competes = c.first_seq >= unaccepted and (awaited or is_saved and self.awaits_from(c.first_seq))
            else:
                competes = loses and awaited and not too_far
            # A host saves in order, so it has reported nothing under a checkpoint whose parent none of seven ready servers shows.
            is_orphan = 0 < self.position[0] == d.epoch - 1 and c.prev_checkpoint != self.checkpoint and not parent and self.ready >= QUORUM
            if competes and not is_orphan and not winner and (br.hash in named or br.heir or not chosen):
                awaits_rival = True
                self.awaited_rival(c.first_seq)
                self.withhold(br, br.batches)
                if reuses:
                    self.add(c.first_seq, self.reserved, AWAITED)
            elif reuses or too_far or loses:
                self.barred[br.hash] = "inserted"
                if not br.lack:
                    self.apart("inserted", br, c.first_seq, br.batches)
                else:
                    self.note("rejected-share", c.first_seq, c.first_seq)
                if awaited:
                    self.awaited_rival(c.first_seq)
                    self.await_numbers(br.batches)
                    self.awaits_link = True
            elif would_lose or br.hash not in saved and (parent == "fork" or has_claimed_rival) or c.first_seq < forked:
                forks.append(br)
            else:
                standing.append(br)
        if len(standing) == 1 and not forks:
            br, c = standing[0], standing[0].checkpoint
            continues_withheld = parents.get(c.prev_checkpoint) == "withheld" and br.hash not in saved
            starts_in_awaited = self.awaits_from(c.first_seq)
            if starts_in_awaited:
                self.awaited_rival(c.first_seq)
            if awaits_rival or continues_withheld or starts_in_awaited:
                self.withhold(br, br.batches)
                return None
            return br
        forks += standing
        if forks:
            c = min((br.checkpoint for br in forks), key=lambda c: c.first_seq)
            if awaits_rival:
                self.add(self.next, c.first_seq, AWAITED)  # the host's later epochs may have these numbers
            self.bridge((d.epoch, 0), c.first_seq, c.time, True)
            for br in forks:
                self.fork(br, br.batches)
        return None

    def awaits_from(self, first):
        return any(p.lack == AWAITED and p.end > first for p in self.pieces)

    def awaited_rival(self, first):
        """What is there from a number on may yet prove to be one branch of a fork, of whatever length."""
        if not self.passed or first < self.next:
            point = max(first, self.window.first)
            self.note("unavailable", point, point)

    def await_contested(self, b):
        self.awaited_rival(b.first_seq)
        self.add(b.first_seq, b.next_seq, AWAITED)

    def withhold(self, br, batches):
        """Sets batches apart because a rival of them may have been saved, and is awaited."""
        self.barred[br.hash] = "withheld"
        end = self.apart("unavailable", br, self.next, batches)
        self.add(self.next, max([end] + [b.next_seq for b in batches if b.lack == AWAITED]), AWAITED)

    def fork(self, br, batches):
        self.barred[br.hash] = "fork"
        self.forked = max(self.forked, self.apart("fork", br, self.next, batches))
        # Any branch may be the saved one, so what silent servers may hold of it is not lost (R20).
        awaited = max([self.next] + [p.end for p in self.pieces if p.lack == AWAITED]
                      + [b.next_seq for b in batches if b.lack == AWAITED])
        self.pieces, self.reserved = [], 0
        if awaited > self.next:
            self.add(self.next, awaited, AWAITED)

    def apart(self, kind, br, first, batches):
        """Reports batches that are signed but not valid, and returns the number after them."""
        self.signed_ends = [end for end in self.signed_ends if end.hash != br.hash]
        opened = [b for b in batches if b.contents or b.shut]
        end = max([first] + [b.next_seq for b in opened])
        claims = (opened and min(b.min_time for b in opened) <= self.window.until
                  and max(b.max_time for b in opened) >= self.window.since)
        if claims or self.inside(max([br.checkpoint.time] + [b.max_time for b in opened])):
            self.note(kind, first, end)
        return end

    # Rival batches (R21).

    def saved_headers(self, br):
        """By index, the headers that the emitter's last receipts show to be saved. Some of those receipts may be a thief's."""
        named = [r.header for r in self.decisive() if r.header.checkpoint == br.hash]
        claims = {}
        for tip in named + [b for b in br.batches if br.heir and b.fingerprint == br.heir.prev_batch and b.sound]:
            line = [tip]
            for b in reversed(br.batches):
                if b.sound and line[-1].follows(b):
                    line.append(b)
            for b in line:
                if any(other.index == b.index and not other.twin_of(b) for other in named):
                    break
                claims.setdefault(b.index, []).append(b)
        return {index: found[0] for index, found in claims.items() if all(b.twin_of(found[0]) for b in found)}

    def earliest(self, standing):
        holder = None
        for b in standing:
            if not holder or b.first_seq < holder.first_seq or b.first_seq == holder.first_seq and b.prev in self.tips:
                holder = b
        return holder

    def dismiss(self, br, losers, holder, barred, lost, saved):
        """Accounts for the batches that do not hold their position."""
        for b in losers:
            # The receipts file speaks for the batch that it names, and not for a rival that nobody can supply.
            may_be_saved = b.index in saved and (b.twin_of(saved[b.index]) or b.lack == AWAITED)
            if b.contents or b.shut and barred(b):
                lost.add(b.fingerprint)
                if barred(b) and (b.sound or not holder):
                    self.apart("inserted", br, b.first_seq, [b])
                    continue
            elif not holder and not self.close and (may_be_saved or not br.runs_into_successor(b)):
                self.miss(b)
                continue
            elif b.lack == AWAITED and not barred(b):
                if holder:
                    self.awaited_rival(b.first_seq)
                else:
                    self.await_contested(b)
                continue
            self.note("rejected-share", b.first_seq, b.next_seq)
