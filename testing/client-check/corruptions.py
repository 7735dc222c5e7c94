"""One corruption of a record for each check. A check counts only if it reports its corruption."""

from collections.abc import Callable
from typing import Any

from checks import CHECKS, DEFINITE_READINGS
from history import MAX_READING_AGE_NS, History
from loading_checks import MIN_DISPATCH_PROBE_COUNT, POWER_TOLERANCE_MW, list_line_flows_mw
from recording import SECOND_NS, Json

# The container, the key in it, and the wrong value.
Corruption = tuple[Any, Any, Any]


def find_last_evidence(history: History, promise: str) -> Any:
    return [case.evidence for case in CHECKS[promise](history) if case.holds][-1]


def find_read(history: History, condition: Callable[[Json], object]) -> Json:
    return [read for read in history.list_successes("read") if condition(read)][-1]


def reduce_read_version(history: History) -> Corruption:
    _, send_ns, _, _, expected = find_last_evidence(history, "LINEARIZABLE_READS")
    return find_read(history, lambda read: read["sendNs"] == send_ns)["reply"], "networkVersion", expected - 1


def hide_tag(history: History) -> Corruption:
    own_tags = {addition["reply"]["id"] for addition in history.list_successes("tagAddition")}
    return find_read(history, lambda read: own_tags.intersection(read["reply"]["tags"]))["reply"], "tags", []


def revert_reading(history: History) -> Corruption:
    """Return the previous value of a point that changed shortly before the read's 2 s."""
    for case in CHECKS["TRUE_READINGS"](history):
        _, send_ns, _, point, reading = case.evidence
        read = find_read(history, lambda candidate: candidate["sendNs"] == send_ns)
        if history.truth.has_held({point: DEFINITE_READINGS[reading]}, send_ns - MAX_READING_AGE_NS, read["receiveNs"]):
            return read["reply"]["readings"], point, "OPEN" if DEFINITE_READINGS[reading] else "CLOSED"
    raise IndexError("no read follows a change by over 2 s")


def change_copy(history: History) -> Corruption:
    copies = [attempts for attempts in history.group_commands().values() if sum(attempt["status"] == 200 for attempt in attempts) > 1][-1]
    return next(attempt for attempt in copies if attempt["status"] == 200)["reply"], "digest", "another decision"


def lose_decision(history: History) -> Corruption:
    export, key = history.records["export"][-1], history.list_successes("command")[-1]["key"]
    return export, "decisions", [decision for decision in export["decisions"] if decision["requestId"] != key]


def decide_expired_request(history: History) -> Corruption:
    export = history.records["export"][-1]
    return export, "decisions", [*export["decisions"], {"requestId": find_last_evidence(history, "EXPIRED_REQUESTS")[0]["key"]}]


def advance_deadline(history: History) -> Corruption:
    command, (_, log_time_ms) = find_last_evidence(history, "TIMELY_DECISIONS")
    return command, "deadlineMs", log_time_ms - 1


def drop_event(history: History) -> Corruption:
    stream = max(history.records["stream"], key=lambda candidate: len(candidate["events"]))
    first_decision = next(event for event in stream["events"] if event[1])
    return stream, "events", [event for event in stream["events"] if event is not first_decision]


def add_leader(history: History) -> Corruption:
    leader = [status for status in history.list_successes("status") if status["reply"]["role"] == "LEADER"][-1]
    return [status for status in history.list_successes("status") if status["replica"] != leader["replica"]][-1], "reply", leader["reply"]


def permit_probe(promise: str) -> Callable[[History], Corruption]:
    return lambda history: (find_last_evidence(history, promise)["reply"], "outcome", "PERMITTED")


def revert_power(history: History) -> Corruption:
    """Return a flow that a line had in the 10 s before a read, but not as recently as the promise demands."""
    for case in CHECKS["TRUE_POWER"](history):
        branch, breaker, flows_mw, read = case.evidence
        for earlier_mw in list_line_flows_mw(history, read["station"], breaker, read["sendNs"] - 10 * SECOND_NS, read["receiveNs"]):
            if case.holds and all(abs(earlier_mw - flow_mw) > POWER_TOLERANCE_MW for flow_mw in flows_mw):
                return read["reply"], branch, earlier_mw
    raise IndexError("no read follows a change of power by over 2 s")


def void_permits(history: History) -> Corruption:
    """Return the record's commands, with SECTION_CHANGED in each answer to one island's dispatch probes."""
    station = next(case.evidence[0] for case in CHECKS["POWER_KEEPS_PERMITS"](history) if case.holds and len(case.evidence[1]) >= MIN_DISPATCH_PROBE_COUNT)
    return history.records, "command", [
        command | {"reply": command["reply"] | {"codes": ["SECTION_CHANGED"]}} if command["status"] == 200 and command.get("followsPower") and command["station"] == station else command
        for command in history.records["command"]]


def add_conflict(history: History) -> Corruption:
    permitted, other = sorted(find_last_evidence(history, "LOADING_CONFLICTS")["replies"], key=lambda reply: reply["permitId"] is None)
    return other, "conflictingPermits", [permitted["permitId"]]


def extend_override(history: History) -> Corruption:
    refusal = [case.evidence for case in CHECKS["OVERRIDE_BRANCHES"](history) if case.holds and case.evidence["reply"]["outcome"] == "REFUSED"][-1]
    return refusal["reply"], "outcome", "PERMITTED"


def lose_mark(history: History) -> Corruption:
    read = [case.evidence for case in CHECKS["SOURCE_MARKS"](history) if case.holds and case.evidence["source"] in case.evidence["reply"]["unavailable"]][-1]
    return read["reply"], "unavailable", []


CORRUPTIONS: dict[str, Callable[[History], Corruption]] = {
    "LINEARIZABLE_READS": reduce_read_version,
    "READ_CONTENT": hide_tag,
    "TRUE_READINGS": revert_reading,
    "ONE_ANSWER": change_copy,
    "DURABLE_RECORDS": lose_decision,
    "ONE_JOURNAL": lambda history: (history.records["export"][-1]["journal"][0], 4, "another hash"),
    "EXPIRED_REQUESTS": decide_expired_request,
    "TIMELY_DECISIONS": advance_deadline,
    "TOKENS": lambda history: ([use for use in history.records["tokenUse"] if use["status"] == 401][-1], "status", 200),
    "EVENT_STREAM": drop_event,
    "ONE_MODEL": lambda history: (find_last_evidence(history, "ONE_MODEL"), "digest", "another model"),
    "ONE_LEADER": add_leader,
    "RECLOSING": permit_probe("RECLOSING"),
    "GRID_FOLLOWING": permit_probe("GRID_FOLLOWING"),
    "WITHDRAWALS": permit_probe("WITHDRAWALS"),
    "WRITE_SKEW": lambda history: (find_last_evidence(history, "WRITE_SKEW"), "permitStates", ["ISSUED", "ISSUED"]),
    "SOURCE_MARKS": lose_mark,
    "TRUE_POWER": revert_power,
    "POWER_KEEPS_PERMITS": void_permits,
    "OVERLOADS": permit_probe("OVERLOADS"),
    "JOINT_OVERLOADS": lambda history: (find_last_evidence(history, "JOINT_OVERLOADS"), "permitStates", ["ISSUED", "ISSUED"]),
    "LOADING_CONFLICTS": add_conflict,
    "OVERRIDE_BRANCHES": extend_override,
}


def detects_corruption(history: History, promise: str, violation_count: int) -> bool:
    """Return whether the check of `promise` reports more than `violation_count` violations once one value of the record is wrong."""
    try:
        container, key, wrong_value = CORRUPTIONS[promise](history)
    except (IndexError, StopIteration, ValueError):
        return False
    original, container[key] = container[key], wrong_value
    try:
        return sum(not case.holds for case in CHECKS[promise](history)) > violation_count
    finally:
        container[key] = original
