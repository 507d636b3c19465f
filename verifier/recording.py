"""Decides when the host was recording, and whether its clock was right: R25 in docs/protocol/time.md."""

from collections import namedtuple
from functools import partial

from chain import STOP, TURN, Header, SourceNote
from later import FARTHEST, NOTE_REACH, SECOND, STEP, Bookmarks, Later, Uptimes, beyond, clamp
from notation import QUORUM, THRESHOLD, ZEROS

EPOCH, SKEW, JITTER = 60 * SECOND, 120 * SECOND, SECOND // 1000

# The host's clock has passed the window's end, and no later checkpoint has confirmed it yet.
Edge = namedtuple("Edge", "time place overran earliest suspect", defaults=[False])


def delay_began(sealed: int, seconds: int) -> int:
    return clamp(sealed) - min(seconds, FARTHEST // SECOND) * SECOND


def seen_at(receipts):
    """When the servers signed a set of receipts, which are not checked, or None if there are too few."""
    times = sorted(r.time for r in receipts)
    return times[THRESHOLD - 1] if len(times) >= QUORUM else None


def began_late(claimed, witnessed, begins_life=False):
    """Whether a run may have begun only when the servers first saw one of its checkpoints."""
    return clamp(witnessed) - clamp(claimed) > (SKEW if begins_life else STEP)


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
        self.first_epoch: int = 0
        self.unwitnessed_for: int | None = None  # how long after its first time the servers first saw the life, if that is late
        self.set_back: int | None = None  # that of its first run
        self.restart: tuple[int, int, int] | None = None  # a run that uptimes have yet to date, its claim, and the index of the stop before it
        self.answers_for_itself = self.may_be_decoy = False  # R51: no life of the second kind covers a stop of one of the first
        self.first_witnessed = self.last_witnessed = None  # of the first accepted checkpoint, and of the last
        self.earlier_stop = None  # the last one that the host's times put before the window, until receipts date it
        self.bookmarks = Bookmarks()
        self.uptimes = Uptimes(self.since, self.until, self.has_until)
        self.uncounted_inputs, self.seals_gaps, self.awaits_silence = None, False, False
        self.forget_clock()

    def forget_clock(self):
        self.usual, self.lead = None, 0  # how far ahead the first checkpoint claimed to be, and the last
        self.seals_uptimes: bool = False  # then no steady error is forgiven
        self.forgiven: int = 0  # a lag that counts as the usual one
        self.moved: int | None = None  # the first entry that it puts before the window
        self.unsteady: int | None = None  # the same, once that lag has gone away
        self.opened, self.busy = None, False  # the time of the open epoch's checkpoint; whether it has had an entry
        self.not_before = -FARTHEST  # the true time is at least this
        self.start = None  # the time of the last run's first checkpoint, and whether it begins the life, until receipts date it
        self.unwitnessed = None  # the place of a start that only the host's word puts before the window's end
        self.carried = None  # when the servers signed the last receipts that the host has carried
        self.unheard, self.run_has_ended = None, False  # where the clock passed the window's end long after that
        self.edge = None
        self.broken = self.displaced = self.early = self.absent = self.delayed = None  # places, each with a reason for doubt

    def start_over(self, time):
        """Takes the time of a checkpoint which shows that all before it was sealed before the window."""
        self.forget_clock()
        self.uptimes.take_back()
        if self.first is not None:
            self.first, self.last = min(self.first, clamp(time)), clamp(time)

    def is_ahead(self, lead):
        return lead > (SKEW if self.usual is None else tolerance(self.usual))

    def moves_the_end(self, lead: int) -> bool:
        return self.is_ahead(lead) or self.seals_uptimes and lead > STEP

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
        if is_entry and self.life.next >= self.life.window.first and time < self.since <= time + self.forgiven:
            self.moved = self.moved or self.life.next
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
        if self.opened is not None and self.uptimes.run:
            self.uptimes.run.passed = self.life.next
        overran = self.opened is not None and time > self.opened + EPOCH + STEP
        impossible = overran and self.busy and self.until > self.opened + EPOCH + STEP
        was_ahead = self.moves_the_end(self.lead) and time - self.lead <= self.until
        if impossible or was_ahead or self.until > self.now + SKEW:
            self.early = self.life.next
        else:
            earliest = -FARTHEST if self.opened is None else self.opened - max(0, self.lead) - STEP
            self.edge = Edge(time, self.life.next, overran, earliest)
            if self.opened is not None and self.carried is not None and self.may_have_ended_early(self.carried):
                self.unheard = self.life.next

    def may_have_ended_early(self, seen):
        """Whether a run whose last receipts are of this time may truly have ended well before the window did."""
        return self.is_ahead(clamp(self.until - EPOCH - STEP) - clamp(seen))

    def awaits(self):
        """Whether something later could still decide about the window's end."""
        return self.edge or self.unheard and not self.run_has_ended or self.uptimes.awaits() or self.awaits_silence

    def receipts(self, seen, max_time):
        self.carried = seen
        lag = clamp(seen) - clamp(max_time)
        if self.is_behind(lag):
            self.not_before = max(self.not_before, clamp(seen))
        elif lag > STEP and not self.seals_uptimes:
            self.forgiven = max(self.forgiven, lag)
        if self.usual is not None:
            self.usual = min(self.usual, max(0, -lag))  # a lead that has gone away was not the usual one

    def checkpoint(self, br, close):
        """close is that of the epoch which br adjoins, or 0."""
        life, c = self.life, br.checkpoint
        lead = None if br.begun is None else clamp(c.time) - clamp(br.begun)
        self.uptimes.checkpoint(lead, close == TURN)
        if close == STOP and life.resumes_inside(br) and life.passes_on_hosts_word(br):
            life.passing = partial(self.report_stop, life.next, self.stop_times(life.clock, c.time, None))
        elif close == STOP and life.resumes_inside(br):
            self.report_restart(life.next, self.stop_times(life.clock, c.time, br.witnessed), c.epoch, c.time)
        elif close == STOP and not life.passed:
            self.earlier_stop = (life.next, self.stop_times(life.clock, c.time, br.witnessed), c.epoch)
        if self.earlier_stop and br.witnessed is not None:
            place, times, run = self.earlier_stop
            if began_late(times["until"], br.witnessed) and clamp(br.witnessed) >= self.since:
                until = max(times["until"], clamp(br.witnessed) - (self.uptimes.lag_before or 0))
                self.report_restart(place, times | {"until": until}, run, times["until"])
            self.earlier_stop = None
        if self.first is None:
            self.first = self.last = clamp(c.time)
            self.from_start, self.first_witnessed = c.prev_checkpoint == ZEROS, br.witnessed
            self.first_epoch = c.epoch
        if self.from_start and self.unwitnessed_for is None and br.witnessed is not None:
            self.unwitnessed_for = clamp(br.witnessed) - self.first if began_late(self.first, br.witnessed, begins_life=True) else 0
        self.last_witnessed = br.witnessed
        if not life.passed:
            begins_life = life.position == (0, 0) and c.prev_checkpoint == ZEROS
            stopped_before_the_end = close == STOP and clamp(life.clock) < self.until
            if (stopped_before_the_end or begins_life) and self.is_after_window(c.time):
                self.absent = life.next
            if (close == STOP or begins_life and life.number > 1) and self.has_until and clamp(c.time) <= self.until:
                self.start, self.unwitnessed = (c.time, close != STOP), life.next
            if self.carried is None:
                self.carried = c.time  # until any receipts have been read
            if self.usual is None:
                self.usual = lead
            if close != TURN:
                self.opened, self.lead = None, 0
        life.see(c.time)
        self.run_has_ended |= bool(self.unheard) and close != TURN
        if lead is not None and self.forgiven + lead > STEP:  # that lag has gone away
            if clamp(br.begun) >= self.since:
                self.unsteady = self.unsteady or self.moved
            self.forgiven, self.moved = 0, None
        self.confirm_by_checkpoint(lead)
        if not life.passed:
            self.opened, self.busy = clamp(c.time), False
            if lead is not None:
                self.lead = lead
        if br.witnessed is not None and clamp(br.witnessed) < self.since:
            self.broken = None
        if br.witnessed is not None and self.start:
            claimed, begins_life = self.start
            if not (self.is_after_window(br.witnessed) and began_late(claimed, br.witnessed, begins_life)):
                self.unwitnessed = None
            self.start = None

    def confirm_by_checkpoint(self, lead):
        edge = self.edge
        if not edge or edge.suspect or lead is None and edge.overran:
            return
        self.edge = None
        if lead is not None and self.moves_the_end(lead) and edge.time - lead >= edge.earliest:
            if edge.time - lead <= self.until:
                self.early, self.unheard = edge.place, None
            else:
                self.edge = edge._replace(suspect=True)  # an outage could have hidden the rest of the lead

    def confirm_by_receipts(self, seen, max_time):
        if not self.run_has_ended and not self.may_have_ended_early(seen):
            self.unheard = None
        if self.edge and self.edge.suspect:
            if self.edge.time - (clamp(max_time) - clamp(seen)) <= self.until:
                self.early, self.unheard = self.edge.place, None
            self.edge = None

    def confirm_by_time(self, time):
        if self.edge:
            lead = clamp(self.life.clock) - clamp(time)
            if lead > STEP and self.edge.time - lead >= self.edge.earliest:
                self.early, self.edge, self.unheard = self.edge.place, None, None

    def source_note(self, note: SourceNote, max_time: int) -> None:
        """R25 and R38: takes a note, after the entries of its batch."""
        life, is_delay = self.life, note.trouble in ("unreadable", "slowed")
        began = delay_began(max_time, note.count if note.trouble == "unreadable" else 0)
        ends_in_it = is_delay and self.has_until and began - NOTE_REACH <= self.until <= clamp(max_time) + NOTE_REACH
        if ends_in_it:
            self.delayed = self.delayed or life.next
        if life.next < life.window.first:
            return
        if is_delay and self.uptimes.run and (life.inside(max_time) or ends_in_it):
            life.case.add_lasting(life.number, life.next, note, began, max_time)
        elif life.inside(max_time):
            life.case.add_source(life.number, life.next, note)

    def later_notes(self, later: Later, header: Header, checkpoint_time: int) -> None:
        """R38: takes those of a batch, before its entries."""
        life, place = self.life, header.first_seq
        is_inside = life.inside(header.max_time) and header.next_seq >= life.window.first
        have_ended = header.index == 1 and not later.uptime and self.uptimes.run
        if have_ended:
            self.uptimes.end_run()
        if is_inside and (have_ended or later.malformed):
            life.case.add_source(life.number, place, SourceNote("unsealed", 0, ""))
        if is_inside and later.weakly_stored:
            life.note("weakly-stored", later.weakly_stored[0], later.weakly_stored[1] + 1)
        for mark in later.bookmarks:
            has_read_all = self.from_start and not (life.kept > 1 and self.first_epoch <= life.kept)
            if mark.resumed and is_inside and not has_read_all and not self.bookmarks.knows(mark):
                life.case.add_source(life.number, place, SourceNote("cut", 0, mark.resumed, "unchecked"))
            if self.bookmarks.take(mark) and is_inside:
                life.case.add_source(life.number, place, SourceNote("cut", 0, mark.resumed))
        for since, until in later.gaps or []:
            overlaps = since <= self.until and until >= self.since and header.next_seq >= life.window.first
            if is_inside or self.has_until and overlaps:
                life.case.scope.add_gap(life.number, since, until)
        if later.uptime:
            self.seals_uptimes, self.forgiven = True, 0
        if later.uptime and (pause := self.uptimes.note(later.uptime, checkpoint_time, header.min_time, place, life.passed)):
            since, until, seconds = pause
            self.report_stop(place, {"since": since, "until": until}, more={"cause": "paused", "count": seconds})
        if later.uptime and self.uptimes.jumped_at:
            self.report_jump(self.uptimes.jumped_at)
        if later.uptime and self.uptimes.run.set_back is not None:
            self.date_start(later.uptime.run, self.uptimes.run.set_back)
        if later.inputs or header.index == 1:
            undecided = later.inputs.undecided if later.inputs else 0
            self.awaits_silence = self.has_until and undecided > 0 and delay_began(header.max_time, undecided) <= self.until
            self.uncounted_inputs, self.seals_gaps = later.inputs, later.gaps is not None
        if is_inside and self.uncounted_inputs:
            life.case.routes.add_list(self.uncounted_inputs)
            life.case.scope.gaps_unknown |= not self.seals_gaps
            self.uncounted_inputs = None

    def report_jump(self, place: int) -> None:
        life = self.life
        if not self.uptimes.may_have_paused:
            life.note("clock", place, place)
        elif life.window.first <= place <= life.window.last:
            life.case.findings.append({"kind": "clock", "life": life.number, "first": place, "cause": "maybe-paused"})

    def report_restart(self, place: int, times: dict[str, int | None], run: int, claimed: int) -> None:
        index = len(self.life.case.findings)
        self.report_stop(place, times)
        if len(self.life.case.findings) > index:
            self.restart = (run, clamp(claimed), index)

    def date_start(self, run: int, set_back: int) -> None:
        """R25: a run's first save dates its start, and so the end of the stop before it."""
        if self.from_start and run == self.first_epoch:
            self.set_back = set_back
        if self.restart and self.restart[0] == run:
            _, claimed, index = self.restart
            self.life.case.move_end(index, claimed + set_back)
            self.restart = None

    def begun_by(self) -> int:
        """The latest time at which the life may have begun."""
        return self.first + max(self.unwitnessed_for or 0, self.set_back or 0)

    def began(self) -> int:
        return self.begun_by() if self.set_back is None else self.first + self.set_back

    def without(self, lag: int, began: int) -> int:
        """Takes the lag of another life's clock out of a time at which this one began."""
        return self.first + beyond(lag, began - self.first)

    def lags_at_stop(self) -> tuple[int, int]:
        """How far the clock was behind at the end, and as much of that as checked receipts bear out."""
        lag = beyond(0, self.uptimes.lag or 0)
        if self.last_witnessed is None:
            return lag, 0
        return lag, min(lag, max(0, clamp(self.last_witnessed) - clamp(self.stopped_at) + EPOCH + STEP))

    def stop_times(self, since, until, until_witnessed):
        return {"since": since, "until": until, "since_witnessed": self.last_witnessed, "until_witnessed": until_witnessed}

    def stop(self, since, until, until_witnessed, ongoing=False):
        self.report_stop(self.life.next, self.stop_times(since, until, until_witnessed), ongoing)

    def report_stop(self, place, times, ongoing=False, more=None):
        life = self.life
        if life.window.first <= place <= life.window.last:
            life.case.add_stop(life.number, place, times, ongoing, more or {})

    def doubt(self, kind, place):
        self.life.finding(kind, max(place, self.life.window.first))

    def end(self):
        if self.earlier_stop:
            self.report_stop(*self.earlier_stop[:2])
        if self.life.passing:
            self.life.passing()
        if self.broken and self.life.window.first <= self.broken <= self.life.window.last:
            self.life.open_end(self.broken)
        uptimes = self.uptimes
        uptimes.end_run()
        self.displaced = self.displaced or self.unsteady
        if uptimes.displaced and uptimes.displaced >= self.life.window.first:
            self.displaced = self.displaced or uptimes.displaced
        if self.displaced:
            self.doubt("open-end", self.displaced)
        if self.delayed:
            self.doubt("open-end", self.delayed)
        is_unconfirmed = self.edge and (self.edge.overran or self.edge.suspect)
        if self.early or is_unconfirmed or uptimes.early:
            self.life.hold_back_if_revoked()
        if self.early:
            self.doubt("open-end", self.early)
            self.doubt("clock", self.early)
        elif is_unconfirmed:
            self.doubt("open-end", self.edge.place)
        elif uptimes.early:
            self.doubt("open-end", uptimes.early)
            self.doubt("clock", uptimes.early)
            self.unwitnessed = self.unwitnessed or self.unheard
        else:
            self.unwitnessed = self.unwitnessed or self.unheard or uptimes.unproven
        self.life.holds_back = False
        if self.has_until and self.stopped_at is not None and clamp(self.stopped_at) < self.until:
            self.absent = self.life.next
        self.absent = self.absent or self.unwitnessed


def stops_between(watches):
    """Reports the stops that end a life."""
    for a in watches:
        if a.stopped_at is None:
            continue
        stop = clamp(a.stopped_at)
        others = [b for b in watches if b is not a and b.first is not None and not (a.answers_for_itself and b.may_be_decoy)]
        lag, witnessed_lag = a.lags_at_stop()
        begun_by = {b: b.without(witnessed_lag, b.begun_by()) for b in others}
        if any(begun_by[b] <= stop < b.last for b in others):
            continue  # another life went on
        b = min((b for b in others if begun_by[b] > stop), key=begun_by.get, default=None)
        if b:
            if b.from_start and b.begun_by() >= a.since:
                a.stop(stop, max(b.without(lag, b.began()), stop), b.first_witnessed)
        elif a.life.heard >= QUORUM and (stop < a.since or a.has_until and stop < a.until):  # R18
            a.stop(stop, max(a.now, stop), None, ongoing=True)


def nobody_recording(watches):
    """Opens a window at whose end no life was recording, or only one that may be a decoy."""
    if watches and all(a.absent for a in watches):
        begun = [a for a in watches if (a.first or 0) <= a.until]
        a = begun[-1] if begun else watches[0]
        a.doubt("open-end", a.absent)
    elif all(a.absent or a.may_be_decoy for a in watches):
        for a in watches:
            if a.absent and a.answers_for_itself:
                a.doubt("open-end", a.absent)
