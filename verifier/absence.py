"""Decides when a host did not exist: R51 in docs/protocol/registrars.md."""

from __future__ import annotations

from enum import Enum
from typing import TYPE_CHECKING

from notation import THRESHOLD
from recording import EPOCH, SECOND, SKEW, STEP, clamp
from trust import Cut, Retirement

if TYPE_CHECKING:
    from life import Life

SLACK = SKEW + EPOCH + STEP  # a notice may be two minutes old, and a running host begins a later epoch in the rest

Existence = Enum("Existence", "MAY_EXIST ENDED_BEFORE ENDED_INSIDE CLAIMED_AFTER BEGAN_AFTER")


def last_shown_epoch(life: Life) -> int:
    """The highest of which anything signed was seen, or that four servers claim."""
    return max([life.epoch, life.head()] + [item.checkpoint.epoch for item in life.signed_ends + life.last_saved])


def retirement_of(life: Life) -> tuple[int | None, int]:
    """The date and the epoch of the earliest order, or of the fourth earliest notice, of those that the life does not refute."""

    def stands(r: Retirement | None) -> bool:
        if not r or r.epoch < last_shown_epoch(life):
            return False
        is_anothers = life.enrollment and life.enrollment.digest != r.enrollment
        names_rival = life.position[0] == r.epoch and life.checkpoint != r.checkpoint
        return not is_anothers and not names_rival and r.verifies(life.case.bundle.own)

    said = [s.lives[life.number] for _, s in sorted(life.case.statements.items()) if life.number in s.lives]
    orders = [held.order for held in said if stands(held.order)]
    notices = sorted((held.notice for held in said if stands(held.notice)), key=lambda r: r.date)
    first = min(orders + notices[THRESHOLD - 1:], key=lambda r: r.date, default=None)
    return (first.date * SECOND, first.epoch) if first else (None, 0)


def ends_before_window(life: Life) -> bool:
    return not life.case.brief.only_life and life.watch.has_since and not life.entered and not life.passed and not life.purges


def was_retired_long_before(life: Life) -> bool:
    return life.retired is not None and ends_before_window(life) and life.retired + SLACK < life.window.since


def is_long_silent(life: Life) -> bool:
    """R22: whether a life that was running at the window's start would have begun a later epoch than any that is shown."""
    times = [clamp(time) for time in (-2**63, life.clock, life.watch.last_witnessed) if time is not None]
    shows_its_end = last_shown_epoch(life) == life.position[0] and not life.purges
    return shows_its_end and max(times) + SLACK < life.window.since and life.case.brief.knows_absence


def may_be_backdated(life: Life) -> bool:
    """Whether a registrar's life reaches the window only by its own clock."""
    watch = life.watch
    is_registrars = bool(life.enrollment and life.enrollment.registrar)
    return is_registrars and watch.has_until and life.entered and watch.first <= watch.until and not life.has_begun


def existence_of(life: Life) -> Existence:
    watch, since = life.watch, life.window.since
    is_retired_at_stop = life.stopped and life.retired is not None and life.retired_epoch == life.epoch
    is_cut_before = life.kept == Cut.WHOLE and 0 < life.cut.retired_by() * SECOND < since
    if life.cut and life.cut.lacks_ending():
        return Existence.MAY_EXIST
    if was_retired_long_before(life) or ends_before_window(life) and (is_cut_before or is_retired_at_stop and life.retired < since):
        return Existence.ENDED_BEFORE
    if watch.has_until and is_retired_at_stop and life.retired <= watch.until:
        return Existence.ENDED_INSIDE
    if not watch.has_until or not watch.from_start or watch.first <= watch.until:
        return Existence.MAY_EXIST
    is_witnessed_after = watch.first_witnessed is not None and watch.first_witnessed > watch.until
    return Existence.BEGAN_AFTER if is_witnessed_after else Existence.CLAIMED_AFTER


def note_existence(life: Life) -> None:
    """The last step for a life. One that ended before the window counts as stopped from then on (R25)."""
    watch = life.watch
    life.existence = existence_of(life)
    if life.existence == Existence.ENDED_BEFORE and watch.stopped_at is None:
        watch.stopped_at = life.clock
        if watch.has_until:
            watch.absent = life.next
    has_ended = watch.stopped_at is not None and (life.kept == Cut.WHOLE or life.retired is not None)
    watch.answers_for_itself = life.existence == Existence.MAY_EXIST and not has_ended
    watch.may_be_decoy = bool(life.enrollment and life.enrollment.registrar)


def absence(lives: list[Life]) -> tuple[str, int, int] | None:
    """The finding that the host did not exist at the window's end, if all its lives show that."""
    if not lives or any(life.existence in (Existence.MAY_EXIST, Existence.CLAIMED_AFTER) for life in lives):
        return None
    inside = [life for life in lives if life.existence == Existence.ENDED_INSIDE]
    return ("retired", inside[-1].number, inside[-1].next) if inside else ("absent", 0, 0)
