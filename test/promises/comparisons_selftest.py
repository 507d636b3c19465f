"""Faults to plant in what tail, images, an index and holds gave. Each needs a record that has events of its kind."""

from collections.abc import Callable


def of(events: list[dict], kind: str) -> list[dict]:
    return [e for e in events if e["kind"] == kind]


def longest_tail(events: list[dict]) -> dict:
    return next(e for e in of(events, "tail") if e["feed"] == "new")


def tail_skips_a_line(events: list[dict]) -> None:
    lines = longest_tail(events)["lines"]
    lines.pop(len(lines) // 2)


def tail_ends_early(events: list[dict]) -> None:
    run = longest_tail(events)
    run["lines"] = run["lines"][:len(run["lines"]) // 2]


def tail_alters_a_line(events: list[dict]) -> None:
    longest_tail(events)["lines"][0][5] = "0" * 16


def tail_repeats_after_a_clean_end(events: list[dict]) -> None:
    run = longest_tail(events)
    events.append({**run, "lines": run["lines"][-1:], "findings": []})


def tail_invents_a_gap(events: list[dict]) -> None:
    run = longest_tail(events)
    host, life, number, *_ = run["lines"].pop(len(run["lines"]) // 2)
    run["findings"].append({"host": host, "life": life, "kind": "gap", "first": number, "last": number})


def busiest_of_ten_images(events: list[dict], at_rest: bool) -> tuple[dict, dict]:
    seizure = next(e for e in of(events, "seizure") if len(e["images"]) == 10 and e["at_rest"] == at_rest)
    return seizure, max(seizure["hosts"].values(), key=lambda host: len(host["entries"]))


def images_lose_a_saved_entry(events: list[dict]) -> None:
    """The search loses it too, so that only the record can show it."""
    seizure, host = busiest_of_ten_images(events, at_rest=True)
    lost = host["entries"].pop(len(host["entries"]) // 2)
    seizure["at_rest"] = False
    seizure["search"]["hits"] = [hit for hit in seizure["search"]["hits"] if hit[5] != lost[4]]


def images_give_another_verdict(events: list[dict]) -> None:
    busiest_of_ten_images(events, at_rest=True)[1]["report"]["verdict"] = "incomplete"


def search_of_images_misses_a_hit(events: list[dict]) -> None:
    busiest_of_ten_images(events, at_rest=True)[0]["search"]["hits"].pop()


def four_images_give_a_verdict(events: list[dict]) -> None:
    next(e for e in of(events, "seizure") if len(e["images"]) == 4)["code"] = 0


def image_is_changed(events: list[dict]) -> None:
    of(events, "seizure")[0]["changed"] = ["store/log"]


def search_with_hits(events: list[dict]) -> dict:
    return next(e for e in of(events, "indexed") if e["indexed"]["hits"] and e["indexed"]["report"]["blind_spots"])


def both_searches_miss_a_hit(events: list[dict]) -> None:
    e = search_with_hits(events)
    e["plain"]["hits"] = e["indexed"]["hits"] = []


def index_hides_a_hit(events: list[dict]) -> None:
    search_with_hits(events)["indexed"]["hits"].pop()


def index_hides_a_blind_spot(events: list[dict]) -> None:
    search_with_hits(events)["indexed"]["report"]["blind_spots"].pop()


def held_entries_expire(events: list[dict]) -> None:
    """The rebuild shows a cut for them, so it has no hole."""
    hold = of(events, "hold")[0]
    r = next(r for r in of(events, "rebuild") if r["host"] == hold["host"] and r["t0"] > hold["t1"] and not r["window"] and len(r["entries"]) > 1)
    life, number, *_ = r["entries"].pop(0)
    r["report"].update(findings=[], cuts=[{"life": life, "epoch": 2, "first_seq": number + 1}])


PLANTS_BY_KIND: dict[str, list[tuple[Callable[[list[dict]], None], int]]] = {
    "tail": [(tail_skips_a_line, 135), (tail_ends_early, 135), (tail_alters_a_line, 135), (tail_repeats_after_a_clean_end, 135), (tail_invents_a_gap, 135)],
    "seizure": [(images_lose_a_saved_entry, 137), (images_give_another_verdict, 137), (search_of_images_misses_a_hit, 137),
                (four_images_give_a_verdict, 137), (image_is_changed, 137)],
    "indexed": [(both_searches_miss_a_hit, 136), (index_hides_a_hit, 136), (index_hides_a_blind_spot, 136)],
    "hold": [(held_entries_expire, 75)],
}
