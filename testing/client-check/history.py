"""The client's record and the simulator's, indexed for the checks."""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from recording import SECOND_NS, Json

MAX_READING_AGE_NS = 2 * SECOND_NS


class Case(NamedTuple):
    holds: bool
    evidence: object


class FieldTruth:
    """The true contact or voltage of each point over time, from the simulator's record."""

    def __init__(self, events: Iterable[Json]) -> None:
        changes: dict[str, list[tuple[int, bool]]] = defaultdict(list)
        for event in events:
            if event["type"] == "device":
                changes[event["device"]].append((event["timeNs"], event["closed"]))
            elif event["type"] == "sensor":
                changes[event["sensor"]].append((event["timeNs"], event["live"]))
        self.changes = {point: sorted(values) for point, values in changes.items()}

    def list_values(self, point: str, start_ns: int, end_ns: int) -> set[bool]:
        changes = self.changes.get(point, [])
        first = max(0, bisect.bisect_left(changes, (start_ns,)) - 1)
        return {value for _, value in changes[first:bisect.bisect_right(changes, (end_ns, True))]}

    def has_held(self, witness: dict[str, bool], start_ns: int, end_ns: int) -> bool:
        return all(self.list_values(point, start_ns, end_ns) == {value} for point, value in witness.items())


class History:
    def __init__(self, records: Iterable[Json], truth: FieldTruth) -> None:
        self.truth = truth
        self.records: dict[str, list[Json]] = defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)

    def list_successes(self, record_type: str) -> list[Json]:
        return [record for record in self.records[record_type] if record["status"] == 200]

    def group_commands(self) -> dict[str, list[Json]]:
        attempts = defaultdict(list)
        for attempt in self.records["command"]:
            attempts[attempt["key"]].append(attempt)
        return attempts

    def get_journal(self) -> list[list]:
        return max((export["journal"] for export in self.records["export"]), key=len, default=[])

    def index_tag_versions(self, event: str) -> dict[str, int]:
        return {row[3]: row[0] for row in self.get_journal() if row[1:3] == ["TAG", event]}
