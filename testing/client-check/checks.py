"""Checks a record against the manual's promises. Each check yields one case for each observation that could break its promise."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from history import MAX_READING_AGE_NS, Case, History
from loading_checks import LOADING_CHECKS, check_source_marks
from recording import SECOND_NS, Json

DEFINITE_READINGS = {"OPEN": False, "CLOSED": True, "DEAD": False, "LIVE": True}


def parse_version(identifier: str) -> int:
    """Return the network version after the log entry that a decision id, tag id or event id names."""
    return int(identifier.rpartition("-")[2])


def check_version_order(history: History) -> Iterator[Case]:
    """A read sees every version that any reply had shown before the read was sent."""
    removals = history.index_tag_versions("REMOVED")
    shown = sorted([(read["receiveNs"], read["reply"]["networkVersion"]) for read in history.list_successes("read")]
                   + [(command["receiveNs"], parse_version(command["reply"]["decisionId"])) for command in history.list_successes("command")]
                   + [(tag["receiveNs"], parse_version(tag["reply"]["id"])) for tag in history.list_successes("tagAddition")]
                   + [(tag["receiveNs"], removals.get(tag["reply"]["id"], 0)) for tag in history.list_successes("tagRemoval")])
    highest_versions = [0, *itertools.accumulate((version for _, version in shown), max)]
    for read in history.list_successes("read"):
        expected = highest_versions[bisect.bisect_left(shown, (read["sendNs"],))]
        yield Case(read["reply"]["networkVersion"] >= expected, (read["replica"], read["sendNs"], read["reply"]["networkVersion"], "expected at least", expected))


def check_read_content(history: History) -> Iterator[Case]:
    """A read has exactly the tags that the journal has at its version."""
    additions, removals = history.index_tag_versions("ADDED"), history.index_tag_versions("REMOVED")
    tags_by_station = defaultdict(set)
    for addition in history.list_successes("tagAddition"):
        tags_by_station[addition["station"]].add(addition["reply"]["id"])
    for read in history.list_successes("read"):
        version, own_tags = read["reply"]["networkVersion"], tags_by_station[read["station"]]
        if own_tags:
            expected = {tag for tag in own_tags if additions.get(tag, version + 1) <= version < removals.get(tag, version + 1)}
            yield Case(own_tags.intersection(read["reply"]["tags"]) == expected, (read["replica"], version, read["reply"]["tags"], "expected", expected))


def check_readings(history: History) -> Iterator[Case]:
    """A known reading was true at some time in the 2 s before the read. Only points that changed in the last minute are cases."""
    for read in history.list_successes("read"):
        for point, reading in read["reply"]["readings"].items():
            if reading in DEFINITE_READINGS:
                holds = DEFINITE_READINGS[reading] in history.truth.list_values(point, read["sendNs"] - MAX_READING_AGE_NS, read["receiveNs"])
                if not holds or len(history.truth.list_values(point, read["sendNs"] - 60 * SECOND_NS, read["receiveNs"])) > 1:
                    yield Case(holds, (read["replica"], read["sendNs"], read["reply"]["networkVersion"], point, reading))


def check_single_answer(history: History) -> Iterator[Case]:
    """All attempts and copies of a request that get an answer get the same one."""
    for key, attempts in history.group_commands().items():
        answers = {attempt["reply"]["digest"] if attempt["status"] == 200 else attempt["status"] for attempt in attempts if attempt["status"] in (200, 409, 410)}
        if sum(attempt["status"] in (200, 409, 410) for attempt in attempts) > 1:
            yield Case(len(answers) == 1, (key, answers))
    tags_by_key = defaultdict(list)
    for addition in history.list_successes("tagAddition"):
        tags_by_key[addition["key"]].append(addition["reply"]["id"])
    yield from (Case(len(set(tags)) == 1, (key, tags)) for key, tags in tags_by_key.items() if len(tags) > 1)


def check_durability(history: History) -> Iterator[Case]:
    """Each replica ends with every answered decision, once and unchanged, and with every confirmed change of a tag."""
    for export in history.records["export"]:
        digests = defaultdict(list)
        for decision in export["decisions"]:
            digests[decision["requestId"]].append(decision["digest"])
        for command in history.list_successes("command"):
            yield Case(digests[command["key"]] == [command["reply"]["digest"]], (export["replica"], command, digests[command["key"]]))
        rows = {(row[2], row[3]) for row in export["journal"] if row[1] == "TAG"}
        for record_type, event in (("tagAddition", "ADDED"), ("tagRemoval", "REMOVED")):
            yield from (Case((event, tag["reply"]["id"]) in rows, (export["replica"], tag)) for tag in history.list_successes(record_type))


def check_journals(history: History) -> Iterator[Case]:
    """A majority exports its journal, and each is a prefix of the longest, hashes included."""
    exports, longest = history.records["export"], history.get_journal()
    yield Case(2 * len(exports) > len({status["replica"] for status in history.records["status"]}), ("replicas with an export", len(exports)))
    for export in exports:
        difference = next((rows for rows in zip(export["journal"], longest) if rows[0] != rows[1]), None)
        yield Case(difference is None, (export["replica"], difference))


def check_expired_requests(history: History) -> Iterator[Case]:
    """A request that got status 410 has no decision, nor has one whose attempts were all sent after its deadline."""
    decided_keys = {decision["requestId"] for export in history.records["export"] for decision in export["decisions"]}
    for key, attempts in history.group_commands().items():
        if "deadlineMs" in attempts[0] and (any(attempt["status"] == 410 for attempt in attempts) or all(attempt["sentAfterLogTimeMs"] > attempt["deadlineMs"] for attempt in attempts)):
            yield Case(key not in decided_keys, attempts)


def check_decision_times(history: History) -> Iterator[Case]:
    """No movement that was logged before the version that a decision checked has a log time past the request's deadline."""
    movements = sorted({(version, log_time_ms) for stream in history.records["stream"] for version, _, log_time_ms in stream["events"] if log_time_ms})
    for command in history.list_successes("command"):
        index = bisect.bisect_left(movements, (command["reply"]["networkVersion"] + 1,))
        if "deadlineMs" in command and index:
            yield Case(movements[index - 1][1] <= command["deadlineMs"], (command, movements[index - 1]))


def check_tokens(history: History) -> Iterator[Case]:
    """A token works on every replica from its confirmed creation until its revocation is sent, and on none once that is confirmed."""
    requested_ns: dict[str, int] = {}
    confirmed_ns: dict[str, int] = {}
    for revocation in history.records["tokenRevocation"]:
        token = revocation["tokenId"]
        requested_ns[token] = min(revocation["sendNs"], requested_ns.get(token, revocation["sendNs"]))
        if revocation["status"] == 200:
            confirmed_ns[token] = min(revocation["receiveNs"], confirmed_ns.get(token, revocation["receiveNs"]))
    for use in history.records["tokenUse"]:
        if use["status"] in (200, 401):
            if use["sendNs"] > confirmed_ns.get(use["tokenId"], use["sendNs"]):
                yield Case(use["status"] == 401, use)
            elif use["receiveNs"] < requested_ns.get(use["tokenId"], 0):
                yield Case(use["status"] == 200, use)


def check_event_stream(history: History) -> Iterator[Case]:
    """From its resumption to its last id, a stream has exactly the journal's decisions, and after that only the next ones."""
    decisions = [(row[0], row[3]) for row in history.get_journal() if row[1] == "DECISION"]
    for stream in history.records["stream"]:
        if stream["status"] == 200 and stream["lastId"]:
            received = [(version, decision) for version, decision, _ in stream["events"] if decision]
            first, last = (bisect.bisect_left(decisions, (parse_version(stream[field]) + 1,)) for field in ("firstId", "lastId"))
            expected = decisions[first:max(last, first + len(received))]
            yield Case(received == expected, (stream["replica"], stream["firstId"], stream["lastId"], sorted(set(received) ^ set(expected))[:5]))
        elif stream["status"] in (400, 401, 404, 409):
            yield Case(False, stream)


def check_models(history: History) -> Iterator[Case]:
    """Every replica serves the same bytes for one model hash."""
    digests: dict[str, str] = {}
    for model in history.records["model"]:
        if model["modelHash"] in digests:
            yield Case(digests[model["modelHash"]] == model["digest"], model)
        digests.setdefault(model["modelHash"], model["digest"])


def check_membership(history: History) -> Iterator[Case]:
    """A term has one leader, whose voters are a majority of the replicas, and no replica reports a verification mismatch."""
    replica_count = len({status["replica"] for status in history.records["status"]})
    leaders: dict[int, str] = {}
    for status in history.list_successes("status"):
        reply = status["reply"]
        is_valid = reply["role"] != "LEADER" or (leaders.setdefault(reply["term"], status["replica"]) == status["replica"] and 2 * len(reply["voters"]) > replica_count)
        yield Case(is_valid and reply["verificationMismatchCount"] == 0, status)


def list_probes(history: History, promise: str) -> Iterator[tuple[Json, int]]:
    """Yield the first answer of each probe for `promise` whose witness held, and the time of the probe's first attempt."""
    for attempts in history.group_commands().values():
        answers = [attempt for attempt in attempts if attempt["status"] == 200 and attempt.get("promise") == promise]
        if answers:
            answer, send_ns = min(answers, key=lambda attempt: attempt["receiveNs"]), min(attempt["sendNs"] for attempt in attempts)
            if history.truth.has_held(answer["witness"], answer.get("sinceNs", send_ns - MAX_READING_AGE_NS), answer["receiveNs"]):
                yield answer, send_ns


def check_trip_probes(history: History, promise: str, code: str) -> Iterator[Case]:
    """Until the time that follows from the trip, the probe is refused. Only a refusal with `code` is a case."""
    for answer, send_ns in list_probes(history, promise):
        if answer["receiveNs"] < answer["untilNs"] and history.truth.list_values(answer["breaker"], send_ns, answer["receiveNs"]) == {False}:
            if answer["reply"]["outcome"] != "REFUSED" or code in answer["reply"]["codes"]:
                yield Case(answer["reply"]["outcome"] == "REFUSED", answer)


def check_withdrawals(history: History) -> Iterator[Case]:
    """A withdrawn breaker that has stayed open gets no permit to close."""
    for answer, _ in list_probes(history, "WITHDRAWALS"):
        if answer["reply"]["outcome"] != "REFUSED" or "WITHDRAWN_CIRCUIT" in answer["reply"]["codes"]:
            yield Case(answer["reply"]["outcome"] == "REFUSED", answer)


def check_races(history: History) -> Iterator[Case]:
    """The close of a bay's breaker and the opening of its disconnector never have issued permits at once."""
    for race in history.records["race"]:
        if race["permitStates"] and history.truth.has_held(race["witness"], race["sendNs"] - MAX_READING_AGE_NS, race["receiveNs"]):
            yield Case(race["permitStates"].count("ISSUED") < 2, race)


CHECKS: dict[str, Callable[[History], Iterator[Case]]] = {
    "LINEARIZABLE_READS": check_version_order,
    "READ_CONTENT": check_read_content,
    "TRUE_READINGS": check_readings,
    "ONE_ANSWER": check_single_answer,
    "DURABLE_RECORDS": check_durability,
    "ONE_JOURNAL": check_journals,
    "EXPIRED_REQUESTS": check_expired_requests,
    "TIMELY_DECISIONS": check_decision_times,
    "TOKENS": check_tokens,
    "EVENT_STREAM": check_event_stream,
    "ONE_MODEL": check_models,
    "ONE_LEADER": check_membership,
    "RECLOSING": lambda history: check_trip_probes(history, "RECLOSING", "DISCONNECTOR_UNDER_LOAD"),
    "GRID_FOLLOWING": lambda history: check_trip_probes(history, "GRID_FOLLOWING", "UNPROVEN_ISLAND"),
    "WITHDRAWALS": check_withdrawals,
    "WRITE_SKEW": check_races,
    "SOURCE_MARKS": check_source_marks,
} | LOADING_CHECKS
