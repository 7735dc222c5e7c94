"""Checks the promises on power measurements, BRANCH_OVERLOAD and unavailable sources."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from history import MAX_READING_AGE_NS, Case, History
from loading_islands import LINE_BY_BREAKER, LINE_RATING_MW, NORMAL_POSITIONS, compute_line_flow_mw
from loading_scenarios import MEASUREMENT_DELAY_NS
from recording import SECOND_NS, Json

# The deadband and the simulator's noise. The smallest true change of a line's flow is 3.3 MW.
POWER_TOLERANCE_MW = 1.5
MIN_DISPATCH_PROBE_COUNT = 3


def list_line_flows_mw(history: History, station: str, breaker: str, start_ns: int, end_ns: int) -> set[float]:
    """Return the flows of the line behind `breaker` for each combination of the contacts between both times."""
    values = [history.truth.list_values(f"{station}.{name}", start_ns, end_ns) for name in NORMAL_POSITIONS]
    return {compute_line_flow_mw(dict(zip(NORMAL_POSITIONS, positions)), breaker) for positions in itertools.product(*values)}


def check_power_readings(history: History) -> Iterator[Case]:
    """A known power was measured in the 2 s before the read. Only lines whose flow changed in the last 10 s are cases."""
    for read in history.list_successes("power"):
        station = read["station"]
        for breaker, line in LINE_BY_BREAKER.items():
            branch = f"{station}.{line}"
            if branch in read["reply"]:
                flows_mw = list_line_flows_mw(history, station, breaker, read["sendNs"] - MAX_READING_AGE_NS - MEASUREMENT_DELAY_NS, read["receiveNs"])
                holds = any(abs(read["reply"][branch] - flow_mw) <= POWER_TOLERANCE_MW for flow_mw in flows_mw)
                if not holds or len(list_line_flows_mw(history, station, breaker, read["sendNs"] - 10 * SECOND_NS, read["receiveNs"])) > 1:
                    yield Case(holds, (branch, breaker, flows_mw, read))


def has_kept_positions(history: History, record: Json) -> bool:
    return all(history.truth.has_held({device: is_closed}, since_ns, record["receiveNs"]) for device, (is_closed, since_ns) in record["positions"].items())


def list_probes(history: History, promise: str) -> Iterator[Json]:
    """Yield the first answer of each probe for `promise` in whose island nobody else has moved a breaker."""
    for attempts in history.group_commands().values():
        answers = [attempt for attempt in attempts if attempt["status"] == 200 and attempt.get("loadingPromise") == promise]
        if answers and has_kept_positions(history, answer := min(answers, key=lambda attempt: attempt["receiveNs"])):
            yield answer


def check_overloads(history: History) -> Iterator[Case]:
    """A close that overloads a line is refused, also at its dispatch and before the measurements show a movement. Only a refusal for loading is a case."""
    for answer in list_probes(history, "OVERLOADS"):
        if answer["reply"]["outcome"] != "REFUSED" or "BRANCH_OVERLOAD" in answer["reply"]["codes"]:
            yield Case(answer["reply"]["outcome"] == "REFUSED", answer)


def check_section_versions(history: History) -> Iterator[Case]:
    """A change of power voids no permit. The gap of a fault does, and no read shows every gap, so one probe of each island must show that."""
    answers_by_station = defaultdict(list)
    for answer in list_probes(history, "OVERLOADS"):
        if answer.get("followsPower"):
            answers_by_station[answer["station"]].append(answer)
    for station, answers in answers_by_station.items():
        voided = [answer for answer in answers if "SECTION_CHANGED" in answer["reply"]["codes"]]
        if len(answers) >= MIN_DISPATCH_PROBE_COUNT or not voided:
            yield Case(len(voided) < len(answers), (station, answers))


def list_races(history: History) -> Iterator[Json]:
    """Yield the races in which one command got a permit, and the other was refused at most for loading or a conflict."""
    for race in history.records["loadingRace"]:
        codes = {code for reply in race["replies"] for code in reply["codes"]}
        if any(reply["permitId"] for reply in race["replies"]) and codes <= {"BRANCH_OVERLOAD", "PERMIT_CONFLICT"} and has_kept_positions(history, race):
            yield race


def check_joint_overloads(history: History) -> Iterator[Case]:
    """Two commands that together overload a line never have issued permits at once, unless an opening has the note that loading was not checked."""
    for race in list_races(history):
        if "ISSUED" in race["permitStates"] and not any(reply["action"] == "OPEN" and reply["skipsLoading"] for reply in race["replies"]):
            yield Case(race["permitStates"].count("ISSUED") < 2, race)


def check_loading_conflicts(history: History) -> Iterator[Case]:
    """Only loading relates the two commands of a race, so neither preempts the other's permit or is refused with PERMIT_CONFLICT for it."""
    for race in list_races(history):
        permit_ids = {reply["permitId"] for reply in race["replies"]} - {None}
        if not any(reply["skipsLoading"] or reply["dependsOnUnknown"] for reply in race["replies"]):
            yield Case(not any(permit_ids.intersection(reply["conflictingPermits"]) for reply in race["replies"]), race)


def check_override_branches(history: History) -> Iterator[Case]:
    """An override covers a close exactly if it names each line that the close truly overloads."""
    for answer in list_probes(history, "OVERRIDE_BRANCHES"):
        station, reply = answer["station"], answer["reply"]
        positions = {name: answer["positions"][f"{station}.{name}"][0] for name in NORMAL_POSITIONS} | {"F1": True}
        overloaded = {f"{station}.{line}" for breaker, line in LINE_BY_BREAKER.items() if compute_line_flow_mw(positions, breaker) > LINE_RATING_MW}
        if reply["outcome"] != "REFUSED":
            yield Case(overloaded <= set(answer["overriddenBranches"]), answer)
        elif reply["codes"] == ["BRANCH_OVERLOAD"] and not reply["dependsOnUnknown"] and not reply["lacksOverride"]:
            yield Case(not set(reply["branches"]) <= set(answer["overriddenBranches"]), answer)


def check_source_marks(history: History) -> Iterator[Case]:
    """From the confirmation of a source's mark, or of its end, until the next request for that source, every replica shows it."""
    attempts_by_source = defaultdict(list)
    for attempt in history.records["sourceMark"]:
        attempts_by_source[attempt["source"]].append(attempt)
    for read in history.list_successes("sources"):
        attempts = [attempt for attempt in attempts_by_source[read["source"]] if attempt["sendNs"] < read["receiveNs"]]
        latest = max(attempts, key=lambda attempt: attempt["number"], default=None)
        if latest and any(attempt["number"] == latest["number"] and attempt["status"] == 200 and attempt["receiveNs"] < read["sendNs"] for attempt in attempts):
            yield Case((read["source"] in read["reply"]["unavailable"]) == latest["unavailable"], read)


LOADING_CHECKS: dict[str, Callable[[History], Iterator[Case]]] = {
    "TRUE_POWER": check_power_readings,
    "POWER_KEEPS_PERMITS": check_section_versions,
    "OVERLOADS": check_overloads,
    "JOINT_OVERLOADS": check_joint_overloads,
    "LOADING_CONFLICTS": check_loading_conflicts,
    "OVERRIDE_BRANCHES": check_override_branches,
}
