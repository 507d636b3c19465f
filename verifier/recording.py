"""Decides when the host was recording, and whether its clock was right: docs/evidence.md, "When the host was recording"."""

from collections import namedtuple

from chain import STOP, TURN
from notation import QUORUM, THRESHOLD, ZEROS

SECOND = 1_000_000
EPOCH, STEP, SKEW, JITTER = 60 * SECOND, 10 * SECOND, 120 * SECOND, SECOND // 1000
NOTE_REACH = 15 * SECOND
FARTHEST = 2**60

# The host's clock has passed the window's end, and no later checkpoint has confirmed it yet.
Edge = namedtuple("Edge", "time place overran earliest suspect", defaults=[False])


def clamp(time):
    return max(-FARTHEST, min(time, FARTHEST))


def seen_at(receipts):
    """When the servers signed a set of receipts, which are not checked, or None if there are too few."""
    times = sorted(r.time for r in receipts)
    return times[THRESHOLD - 1] if len(times) >= QUORUM else None


def tolerance(usual_error):
    return min(SKEW, max(0, usual_error) + STEP)


class Watch:
    """Follows the clock of one life."""

    def __init__(self, life):
        self.life, window = life, life.window
        self.since, self.until, self.now = clamp(window.since), clamp(window.until), clamp(life.case.brief.now)
        self.has_since, self.has_until = window.since != -2**63, window.until != 2**63 - 1
        self.first = self.last = self.stopped_at = None  # the first and the highest time seen, and that of the last stop
        self.from_start = False
        self.first_witnessed = self.last_witnessed = None  # of the first accepted checkpoint, and of the last
        self.forget_clock()

    def forget_clock(self):
        self.usual, self.lead = None, 0  # how far ahead the first checkpoint claimed to be, and the last
        self.opened, self.busy = None, False  # the time of the open epoch's checkpoint; whether it has had an entry
        self.not_before = -FARTHEST  # the true time is at least this
        self.restarted = False  # there was a clean stop, and no receipts have been carried since
        self.edge = None
        self.broken = self.displaced = self.early = self.absent = self.delayed = None  # places, each with a reason for doubt

    def start_over(self, time):
        """Takes the time of a checkpoint which shows that all before it was sealed before the window."""
        self.forget_clock()
        if self.first is not None:
            self.first, self.last = min(self.first, clamp(time)), clamp(time)

    def is_ahead(self, lead):
        return lead > (SKEW if self.usual is None else tolerance(self.usual))

    def is_behind(self, lag):
        return lag > (SKEW if self.usual is None else tolerance(-self.usual))

    def is_after_window(self, time):
        return self.has_until and clamp(time) > self.until

    def break_at(self, place):
        if self.has_since and not self.life.passed:
            self.broken = place

    def time(self, time, is_entry):
        time = clamp(time)
        self.busy |= is_entry
        self.last = max(self.last, time)
        if self.is_after_window(time):
            self.pass_the_end(time)
        elif time < self.not_before - JITTER:
            could_be_inside = self.since - EPOCH - STEP <= self.not_before <= self.until
            if time < self.since and could_be_inside and self.life.next >= self.life.window.first:
                self.displaced = self.displaced or self.life.next
        else:
            self.not_before = max(self.not_before, time)
            if self.not_before < self.since:
                self.displaced = None

    def pass_the_end(self, time):
        overran = self.opened is not None and time > self.opened + EPOCH + STEP
        impossible = overran and self.busy and self.until > self.opened + EPOCH + STEP
        was_ahead = self.is_ahead(self.lead) and time - self.lead <= self.until
        if impossible or was_ahead or self.until > self.now + SKEW:
            self.early = self.life.next
        else:
            earliest = -FARTHEST if self.opened is None else self.opened - max(0, self.lead) - STEP
            self.edge = Edge(time, self.life.next, overran, earliest)

    def receipts(self, seen, max_time):
        if self.is_behind(clamp(seen) - clamp(max_time)):
            self.not_before = max(self.not_before, clamp(seen))
            if self.restarted and self.is_after_window(seen):
                self.absent = self.life.next  # the stop lasted longer than the host claims
        self.restarted = False

    def checkpoint(self, br, close):
        """close is that of the epoch which br adjoins, or 0."""
        life, c = self.life, br.checkpoint
        lead = None if br.begun is None else clamp(c.time) - clamp(br.begun)
        if close == STOP and life.resumes_inside(br):
            self.stop(life.clock, c.time, br.witnessed)
        if self.first is None:
            self.first = self.last = clamp(c.time)
            self.from_start, self.first_witnessed = c.prev_checkpoint == ZEROS, br.witnessed
        self.last_witnessed = br.witnessed
        if not life.passed:
            begins_life = life.position == (0, 0) and c.prev_checkpoint == ZEROS
            stopped_before_the_end = close == STOP and clamp(life.clock) < self.until
            if (stopped_before_the_end or begins_life) and self.is_after_window(c.time):
                self.absent = life.next
            if self.usual is None:
                self.usual = lead
            if close != TURN:
                self.opened, self.lead = None, 0
            self.restarted |= close == STOP
        life.see(c.time)
        self.confirm_by_checkpoint(lead)
        if not life.passed:
            self.opened, self.busy = clamp(c.time), False
            if lead is not None:
                self.lead = lead
        if br.witnessed is not None and clamp(br.witnessed) < self.since:
            self.broken = None

    def confirm_by_checkpoint(self, lead):
        edge = self.edge
        if not edge or edge.suspect or lead is None and edge.overran:
            return
        self.edge = None
        if lead is not None and self.is_ahead(lead) and edge.time - lead >= edge.earliest:
            if edge.time - lead <= self.until:
                self.early = edge.place
            else:
                self.edge = edge._replace(suspect=True)  # an outage could have hidden the rest of the lead

    def confirm_by_receipts(self, seen, max_time):
        if self.edge and self.edge.suspect:
            if self.edge.time - (clamp(max_time) - clamp(seen)) <= self.until:
                self.early = self.edge.place
            self.edge = None

    def confirm_by_time(self, time):
        if self.edge:
            lead = clamp(self.life.clock) - clamp(time)
            if lead > STEP and self.edge.time - lead >= self.edge.earliest:
                self.early, self.edge = self.edge.place, None

    def source_note(self, note, max_time):
        seconds = note.count if note.trouble == "unreadable" else 0
        began = clamp(max_time) - min(seconds, FARTHEST // SECOND) * SECOND - NOTE_REACH
        ends_in_it = self.has_until and began <= self.until <= clamp(max_time) + NOTE_REACH
        if note.trouble in ("unreadable", "slowed") and ends_in_it:
            self.delayed = self.delayed or self.life.next

    def stop(self, since, until, until_witnessed, ongoing=False):
        life = self.life
        if life.window.first <= life.next <= life.window.last:
            times = {"since": since, "until": until, "since_witnessed": self.last_witnessed, "until_witnessed": until_witnessed}
            life.case.add_stop(life.number, life.next, times, ongoing)

    def doubt(self, kind, place):
        self.life.finding(kind, max(place, self.life.window.first))

    def end(self):
        if self.broken and self.life.window.first <= self.broken <= self.life.window.last:
            self.life.open_end(self.broken)
        if self.displaced:
            self.doubt("open-end", self.displaced)
        if self.delayed:
            self.doubt("open-end", self.delayed)
        if self.early:
            self.doubt("open-end", self.early)
            self.doubt("clock", self.early)
        elif self.edge and (self.edge.overran or self.edge.suspect):
            self.doubt("open-end", self.edge.place)
        if self.has_until and self.stopped_at is not None and clamp(self.stopped_at) < self.until:
            self.absent = self.life.next


def stops_between(watches):
    """Reports the stops that end a life."""
    for a in watches:
        if a.stopped_at is None:
            continue
        stop = clamp(a.stopped_at)
        others = [b for b in watches if b is not a and b.first is not None]
        if any(b.first <= stop < b.last for b in others):
            continue  # another life went on
        b = min((b for b in others if b.first > stop), key=lambda b: b.first, default=None)
        if b:
            if b.from_start and b.first >= a.since:
                a.stop(stop, b.first, b.first_witnessed)
        elif stop < a.since or a.has_until and stop < a.until:
            a.stop(stop, max(a.now, stop), None, ongoing=True)


def nobody_recording(watches):
    """Opens a window at whose end no life was recording."""
    if watches and all(a.absent for a in watches):
        begun = [a for a in watches if (a.first or 0) <= a.until]
        a = begun[-1] if begun else watches[0]
        a.doubt("open-end", a.absent)
