#!/usr/bin/env python3
"""Breadth-first enumeration of the field path: one RTU with one switch, two gateways, and the replicated log.

Usage: field_model.py [CASE_NAME_PREFIX ...]     Exit status 1 if a case has an unexpected result.

Abstractions:
- Change i sets the switch to i % 2. The RTU's cache holds the index of an earlier change, and only advances.
- The log is one reliable state machine. A pause, a partition, a leader change and a loss of the quorum
  are all schedules that postpone steps, so the enumeration includes them without a fault budget.
- There is no clock. "maxCacheAgeMs after time t" is the weaker condition "the cache has reached the index of time t".
  "The lease and t1 have expired" is "the RTU has closed the other connection".
- A handover's continuity expires before a restarted gateway may start without a grant, so the stopped owner does not.
- Not modeled: commands, the SCADA buffer, duplicate detection, contradictedValue, and the loss of a disk.

Properties:
  FRESH     A known reading equals the position at the time of its poll.
  ORDERED   The poll time of the applied readings never decreases.
  COVERED   Each change before an applied watermark is in the log, or precedes the end of a logged gap.
  DURABLE   Each acknowledged event is in the log or in a gateway's write-ahead log.
  RECOVERS  From each state, steps without faults or operators reach a current reading and empty write-ahead logs.
            It is checked last, so the result RECOVERS means that the other four properties hold.
"""
import gc
import sys
from array import array
from collections import namedtuple
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from multiprocessing import Pool
from typing import Any

UNSENT = -1
OVERFLOW_SIGNAL = 0

Rtu = namedtuple("Rtu", "change_index cache_index queue acknowledged_events")
Gateway = namedtuple(
    "Gateway",
    "epoch has_stream is_open_at_rtu frames min_cache_index latest_event retirement_index records unacknowledged_events")
Log = namedtuple("Log", "owner epoch reading watermark open_gaps gap_end events")
State = namedtuple("State", "rtu gateways log fault_budget grant_budget handover")
Handover = namedtuple("Handover", "phase is_intact value")  # A hands over to B; see list_handover_steps.
NO_HANDOVER = Handover("none", False, None)
Record = namedtuple("Record", "kind epoch value poll_index is_synced")
Step = tuple[str, State, bool, str | None]  # The label, the next state, whether recovery may not rely on it, and the violated property.


@dataclass(frozen=True)
class Case:
    name: str
    event_queue: str  # "exclusive", "perConnection" or "shared"
    expected_result: str = "pass"
    has_cache: bool = True
    replies_overtake_events: bool = False
    signals_overflow: bool = True
    merges_both_gateways: bool = False
    disabled_rule: str = ""
    change_count: int = 2
    fault_budget: int = 1
    grant_budget: int = 1
    has_handover: bool = False


@cache
def replace_fields(value: Any, **fields: Any) -> Any:
    return value._replace(**fields)


def replace_gateway(state: State, index: int, **fields: Any) -> State:
    first, second = state.gateways
    gateways = (first, replace_fields(second, **fields)) if index else (replace_fields(first, **fields), second)
    return State(state.rtu, gateways, *state[2:])


def break_continuity(case: Case, state: State) -> State:
    """Records that B has lost, or has used, the connection that it prepared for the handover."""
    if case.disabled_rule == "same_connection":
        return state
    return state._replace(handover=state.handover._replace(is_intact=False))


def append_record(state: State, index: int, kind: str, value: Any = None, poll_index: int | None = None) -> State:
    gateway = state.gateways[index]
    record = Record(kind, gateway.epoch, value, poll_index, False)
    return replace_gateway(state, index, records=gateway.records + (record,))


def close_at_rtu(state: State, index: int) -> State:
    """Closes the connection at the RTU, which queues the unacknowledged events of that connection again."""
    queue = tuple((event, UNSENT if holder == index else holder) for event, holder in state.rtu.queue)
    return replace_gateway(state._replace(rtu=state.rtu._replace(queue=queue)), index, is_open_at_rtu=False)


def end_stream(state: State, index: int) -> State:
    return replace_gateway(state, index, has_stream=False, frames=(), min_cache_index=None, latest_event=None,
                           retirement_index=0, unacknowledged_events=())


def discard_replies(state: State, index: int) -> State:
    return replace_gateway(state, index, frames=tuple(f for f in state.gateways[index].frames if f[0] == "event"))


def start_quarantine(case: Case, state: State, index: int) -> State:
    min_cache_index = 0 if case.disabled_rule == "quarantine" else state.rtu.change_index
    return replace_gateway(discard_replies(state, index), index, min_cache_index=min_cache_index)


def start_stream(case: Case, state: State, index: int) -> State:
    if index == 1:
        state = break_continuity(case, state)
    elif state.handover.phase == "confirmed":
        state = state._replace(handover=state.handover._replace(phase="prepared"))
    if case.event_queue == "exclusive":
        state = close_at_rtu(state, 1 - index)
    state = replace_gateway(close_at_rtu(state, index), index, has_stream=True, is_open_at_rtu=True)
    if case.event_queue != "shared" or case.disabled_rule == "fence" or case.merges_both_gateways:
        state = start_quarantine(case, state, index)
    return append_record(state, index, "gap")


def receive_frame(case: Case, state: State, index: int) -> State:
    gateway = state.gateways[index]
    frame = gateway.frames[0]
    state = replace_gateway(state, index, frames=gateway.frames[1:])
    if frame[0] == "reply":
        _, cache_index, poll_index = frame
        agrees = gateway.latest_event in (None, cache_index % 2)
        if agrees and (cache_index >= gateway.retirement_index or case.disabled_rule == "event_retention"):
            state = replace_gateway(state, index, latest_event=None, retirement_index=0)
        return append_record(state, index, "watermark", cache_index % 2 if agrees else None, poll_index)
    event = frame[1]
    if case.event_queue != "perConnection":
        state = replace_gateway(state, index, unacknowledged_events=gateway.unacknowledged_events + (event,))
    if event == OVERFLOW_SIGNAL:
        state = replace_gateway(state, index, latest_event=None, retirement_index=0)
        if gateway.min_cache_index is not None:
            state = start_quarantine(case, state, index)
        return append_record(state, index, "gap")
    state = replace_gateway(state, index, latest_event=event % 2, retirement_index=state.rtu.change_index)
    return append_record(state, index, "event", event)


def commit_record(case: Case, state: State, index: int) -> tuple[State, str | None]:
    """Returns the next state, and the name of the violated property or None."""
    record = state.gateways[index].records[0]
    state = replace_gateway(state, index, records=state.gateways[index].records[1:])
    log = state.log
    is_current = (index, record.epoch) == (log.owner, log.epoch) or case.disabled_rule == "epoch"
    if case.merges_both_gateways:
        # The merger has perfect time tags, and ignores a poll that precedes a logged poll or event.
        is_current = record.kind != "watermark" or record.poll_index >= max({log.watermark} | log.events)
    violation = None
    if record.kind == "event":
        log = log._replace(events=log.events | {record.value})
        if is_current and log.reading != record.value % 2:
            log = log._replace(reading=None)
    elif record.kind == "handover":
        if is_current and (index not in log.open_gaps or case.disabled_rule == "no_open_gap"):
            log = log._replace(owner=1, epoch=log.epoch + 1, open_gaps=frozenset())
            state = state._replace(handover=state.handover._replace(phase="granted", value=record.value))
    elif record.kind == "ready":
        if state.handover.phase == "prepared":
            state = state._replace(handover=state.handover._replace(phase="ready", value=record.poll_index))
    elif is_current and record.kind == "gap":
        log = log._replace(reading=None, open_gaps=log.open_gaps | {index})
    elif is_current:
        gap_end = record.poll_index if index in log.open_gaps else log.gap_end
        if record.value not in (None, record.poll_index % 2):
            violation = "FRESH"
        elif record.poll_index < log.watermark:
            violation = "ORDERED"
        elif not case.replies_overtake_events and not log.events >= set(range(gap_end + 1, record.poll_index + 1)):
            violation = "COVERED"
        log = log._replace(
            reading=record.value, watermark=record.poll_index, open_gaps=log.open_gaps - {index}, gap_end=gap_end)
    return state._replace(log=log), violation


def list_gateway_steps(case: Case, state: State, index: int) -> Iterator[Step]:
    gateway, rtu, log = state.gateways[index], state.rtu, state.log
    name = "AB"[index]
    is_owner = case.merges_both_gateways or (index, gateway.epoch) == (log.owner, log.epoch)
    is_connected = gateway.has_stream and gateway.is_open_at_rtu
    after_fault = state._replace(fault_budget=state.fault_budget - 1)
    has_stopped = index == 0 and case.event_queue == "exclusive" and (
        state.handover.phase == "granted" or any(record.kind == "handover" for record in gateway.records))

    if index == 1 and state.handover.phase == "granted":
        yield "B receives the handover", take_over(case, state), False, None
    elif index == log.owner and gateway.epoch != log.epoch:
        granted = replace_gateway(state, index, epoch=log.epoch)
        if gateway.has_stream:
            granted = append_record(granted, index, "gap")
            if case.disabled_rule != "poll_after_grant":
                granted = discard_replies(granted, index)
            if case.event_queue == "shared" and case.disabled_rule != "fence":
                granted = replace_gateway(granted, index, min_cache_index=None)
        yield f"{name} receives the grant", granted, False, None
    if not gateway.has_stream and not has_stopped:
        if is_owner:
            yield f"{name} starts", start_stream(case, state, index), False, None
        elif state.fault_budget and (case.event_queue != "shared" or case.disabled_rule == "lease"):
            yield f"{name} starts without a grant", start_stream(case, after_fault, index), True, None
    if gateway.has_stream and (not gateway.is_open_at_rtu or not is_owner):
        yield f"{name} ends its stream", end_stream(state, index), False, None
    if gateway.is_open_at_rtu and not (gateway.has_stream and is_owner):
        yield f"the RTU closes {name}", close_at_rtu(state, index), False, None
    if is_connected and gateway.min_cache_index is None and not state.gateways[1 - index].is_open_at_rtu:
        yield f"{name} passes the fence", start_quarantine(case, state, index), False, None

    unsent_positions = [position for position, (_, holder) in enumerate(rtu.queue) if holder == UNSENT]
    if gateway.is_open_at_rtu and unsent_positions:
        position = unsent_positions[0]
        event = rtu.queue[position][0]
        queue = rtu.queue[:position] + ((event, index),) + rtu.queue[position + 1:]
        frames = gateway.frames + (("event", event),) if gateway.has_stream else ()
        sent = replace_gateway(state._replace(rtu=rtu._replace(queue=queue)), index, frames=frames)
        yield f"the RTU sends event {event} to {name}", sent, False, None
    is_poll_outstanding = (any(frame[0] == "reply" for frame in gateway.frames)
                           or any(record.kind == "watermark" for record in gateway.records))
    if (is_connected and not is_poll_outstanding and gateway.min_cache_index is not None
            and rtu.cache_index >= gateway.min_cache_index and (case.replies_overtake_events or not unsent_positions)):
        frames = gateway.frames + (("reply", rtu.cache_index, rtu.change_index),)
        yield f"{name} polls", replace_gateway(state, index, frames=frames), False, None
    if gateway.frames:
        yield f"{name} reads {gateway.frames[0][0]}", receive_frame(case, state, index), False, None

    if gateway.records:
        committed, violation = commit_record(case, state, index)
        yield f"the log commits {gateway.records[0].kind} of {name}", committed, False, violation
    if is_connected and gateway.unacknowledged_events:
        event = gateway.unacknowledged_events[0]
        records = gateway.records
        if case.disabled_rule != "sync":
            records = tuple(r._replace(is_synced=True) if (r.kind, r.value) == ("event", event) else r
                            for r in records)
        acknowledged = state._replace(rtu=rtu._replace(
            queue=tuple(entry for entry in rtu.queue if entry != (event, index)),
            acknowledged_events=rtu.acknowledged_events | ({event} - {OVERFLOW_SIGNAL})))
        acknowledged = replace_gateway(
            acknowledged, index, records=records, unacknowledged_events=gateway.unacknowledged_events[1:])
        yield f"{name} acknowledges event {event}", acknowledged, False, None

    if state.fault_budget and (gateway.has_stream or gateway.records):
        synced_count = max((i + 1 for i, record in enumerate(gateway.records) if record.is_synced), default=0)
        crashed = replace_gateway(end_stream(after_fault, index), index, records=gateway.records[:synced_count])
        yield f"{name} loses power", crashed, True, None
        yield f"{name} is killed", end_stream(after_fault, index), True, None
    if state.fault_budget and is_connected:
        yield f"the link of {name} resets", close_at_rtu(after_fault, index), True, None


def list_handover_steps(case: Case, state: State) -> Iterator[Step]:
    """Yields the steps by which A hands over to B.

    exclusive: B holds a connection that it has never started. A then has a poll answered, which proves that nothing has
    evicted it, and later writes its retained event. The commit of that record grants B, who starts that same connection.
    perConnection: B starts without a grant and passes its own quarantine. It is granted once A's watermark has passed that.
    """
    owner, successor = state.gateways
    log, handover = state.log, state.handover
    if log.epoch != 0:
        return
    if handover.phase == "none" and not successor.has_stream:
        prepared = start_stream(case, state, 1) if case.event_queue == "perConnection" else state
        yield "B prepares", prepared._replace(handover=Handover("prepared", True, None)), True, None
    elif handover.phase == "prepared" and case.event_queue == "exclusive":
        if owner.has_stream and (owner.is_open_at_rtu or case.disabled_rule == "answered_poll"):
            yield "A has a poll answered", state._replace(handover=handover._replace(phase="confirmed")), True, None
    elif handover.phase == "confirmed":
        if owner.has_stream:
            stopped = append_record(state, 0, "handover", None if case.disabled_rule == "retained_event" else owner.latest_event)
            stopped = stopped._replace(handover=handover._replace(phase="stopped"))
            yield "A stops", end_stream(close_at_rtu(stopped, 0), 0), True, None
    elif handover.phase == "prepared" and successor.has_stream and successor.min_cache_index is not None:
        has_overlapped = state.rtu.cache_index >= successor.min_cache_index
        if has_overlapped and not any(record.kind == "ready" for record in successor.records):
            yield "B reports the overlap", append_record(state, 1, "ready", None, state.rtu.change_index), True, None
    elif handover.phase == "ready" and not log.open_gaps and (log.watermark >= handover.value or case.disabled_rule == "overlap"):
        granted = state._replace(log=log._replace(owner=1, epoch=1), handover=handover._replace(phase="granted", value=None))
        yield "the log hands over", granted, True, None


def take_over(case: Case, state: State) -> State:
    """Applies a grant with continuity at B, which makes a gap unless it still has the prepared connection."""
    handover, successor = state.handover, state.gateways[1]
    state = replace_gateway(state._replace(handover=Handover("done", False, None)), 1, epoch=state.log.epoch)
    if successor.has_stream:
        state = discard_replies(state, 1)
        return state if handover.is_intact and case.event_queue == "perConnection" else append_record(state, 1, "gap")
    if not handover.is_intact or case.event_queue == "perConnection":
        return state
    return replace_gateway(close_at_rtu(state, 0), 1, has_stream=True, is_open_at_rtu=True, min_cache_index=0,
                           latest_event=handover.value, retirement_index=0 if handover.value is None else state.rtu.change_index)


def list_steps(case: Case, state: State) -> Iterator[Step]:
    rtu, log = state.rtu, state.log
    after_fault = state._replace(fault_budget=state.fault_budget - 1)
    if case.has_handover:
        yield from list_handover_steps(case, state)
    if rtu.change_index < case.change_count:
        event = rtu.change_index + 1
        changed = state._replace(
            rtu=rtu._replace(change_index=event, cache_index=rtu.cache_index if case.has_cache else event))
        if case.event_queue == "perConnection":
            for index, gateway in enumerate(state.gateways):
                if gateway.has_stream and gateway.is_open_at_rtu:
                    changed = replace_gateway(changed, index, frames=gateway.frames + (("event", event),))
        else:
            changed = changed._replace(rtu=changed.rtu._replace(queue=rtu.queue + ((event, UNSENT),)))
        yield f"change {event}", changed, True, None
    if rtu.cache_index < rtu.change_index:
        yield "the cache advances", state._replace(rtu=rtu._replace(cache_index=rtu.cache_index + 1)), False, None
    if state.fault_budget:
        restarted = after_fault._replace(rtu=rtu._replace(queue=(), cache_index=rtu.change_index))
        restarted = break_continuity(case, restarted)
        yield "the RTU restarts", close_at_rtu(close_at_rtu(restarted, 0), 1), True, None
        for position, (event, holder) in enumerate(rtu.queue):
            if holder == UNSENT and event != OVERFLOW_SIGNAL:
                signal = ((OVERFLOW_SIGNAL, UNSENT),) if case.signals_overflow else ()
                queue = rtu.queue[:position] + signal + rtu.queue[position + 1:]
                yield f"the RTU drops event {event}", after_fault._replace(rtu=rtu._replace(queue=queue)), True, None
    if state.grant_budget and not case.merges_both_gateways:
        granted = log._replace(owner=1 - log.owner, epoch=log.epoch + 1, reading=None, open_gaps=frozenset((0, 1)))
        yield (f"the log grants {'AB'[granted.owner]}",
               state._replace(log=granted, handover=NO_HANDOVER, grant_budget=state.grant_budget - 1), True, None)
    for index in (0, 1):
        yield from list_gateway_steps(case, state, index)


@cache
def normalize_gateway(gateway: Gateway, current_epoch: int | None, cache_index: int) -> Gateway:
    """current_epoch is the epoch whose gaps and watermarks the log applies, or None for every epoch."""
    records = []
    for record in gateway.records:
        if current_epoch not in (None, record.epoch):
            if record.kind in ("event", "ready"):
                records.append(record._replace(epoch=-1))
        elif record.kind != "gap" or records[-1:] != [record]:
            records.append(record)
    oldest_cache_index = min([frame[1] for frame in gateway.frames if frame[0] == "reply"] + [cache_index])
    is_quarantine_over = gateway.min_cache_index is not None and gateway.min_cache_index <= cache_index
    return gateway._replace(
        records=tuple(records),
        min_cache_index=0 if is_quarantine_over else gateway.min_cache_index,
        retirement_index=0 if gateway.retirement_index <= oldest_cache_index else gateway.retirement_index,
        unacknowledged_events=gateway.unacknowledged_events if gateway.is_open_at_rtu else ())


def normalize_state(case: Case, state: State) -> State:
    """Erases the values that no later step can observe, so that equivalent states are equal."""
    rtu, (first, second), log = state[:3]
    epochs = None, None
    if case.disabled_rule != "epoch" and not case.merges_both_gateways:
        epochs = (log.epoch, -2) if log.owner == 0 else (-2, log.epoch)
        if 1 - log.owner in log.open_gaps:
            log = log._replace(open_gaps=log.open_gaps & {log.owner})
    if rtu.acknowledged_events & log.events:
        rtu = rtu._replace(acknowledged_events=rtu.acknowledged_events - log.events)
    gateways = normalize_gateway(first, epochs[0], rtu.cache_index), normalize_gateway(second, epochs[1], rtu.cache_index)
    return State(rtu, gateways, log, *state[3:])


def has_lost_event(state: State) -> bool:
    stored_events = {r.value for gateway in state.gateways for r in gateway.records if r.kind == "event"}
    return not state.rtu.acknowledged_events <= state.log.events | stored_events


def is_recovered(state: State) -> bool:
    return (state.log.reading == state.rtu.change_index % 2 and state.log.watermark == state.rtu.change_index
            and not any(gateway.records for gateway in state.gateways))


def check_case(case: Case) -> tuple[str, int, list[str]]:
    """Returns the violated property or "pass", the number of states, and a shortest counterexample."""
    standby = Gateway(0, False, False, (), None, None, 0, (), ())
    owner = standby._replace(has_stream=True, is_open_at_rtu=True, min_cache_index=0)
    initial = State(Rtu(0, 0, (), frozenset()), (owner, owner if case.merges_both_gateways else standby),
                    Log(0, 0, 0, 0, frozenset(), 0, frozenset()), case.fault_budget, case.grant_budget, NO_HANDOVER)
    states, index_by_state, parents, labels = [initial], {initial: 0}, array("i", [0]), [""]
    predecessors = [array("i")]
    shared_components = {}

    def build_trace(index: int) -> list[str]:
        trace = []
        while index:
            trace.append(labels[index])
            index = parents[index]
        return trace[::-1]

    for index, state in enumerate(states):
        for label, successor, is_fault, violation in list_steps(case, state):
            successor = normalize_state(case, successor)
            successor_index = index_by_state.get(successor)
            if violation or (successor_index is None and has_lost_event(successor)):
                return violation or "DURABLE", len(states), build_trace(index) + [label]
            if successor_index is None:
                successor = State(*(shared_components.setdefault(part, part) for part in successor[:3]), *successor[3:])
                successor_index = index_by_state[successor] = len(states)
                states.append(successor)
                parents.append(index)
                labels.append(sys.intern(label))
                predecessors.append(array("i"))
            if not is_fault:
                predecessors[successor_index].append(index)

    can_recover = bytearray(map(is_recovered, states))
    pending_indexes = [index for index, value in enumerate(can_recover) if value]
    while pending_indexes:
        for index in predecessors[pending_indexes.pop()]:
            if not can_recover[index]:
                can_recover[index] = 1
                pending_indexes.append(index)
    stuck_index = can_recover.find(0)
    return ("pass", len(states), []) if stuck_index < 0 else ("RECOVERS", len(states), build_trace(stuck_index))


CASES = [
    Case("design/exclusive", "exclusive"),
    Case("design/per-connection", "perConnection"),
    # An RTU with a shared queue can deliver a requeued event after a later one. The point then stays unknown.
    Case("design/shared", "shared", "RECOVERS"),
    Case("design/exclusive-overtaking-without-cache", "exclusive", has_cache=False, replies_overtake_events=True),
    Case("design/exclusive-3-changes", "exclusive", change_count=3, fault_budget=0),
    Case("design/exclusive-2-grants", "exclusive", fault_budget=0, grant_budget=2),
    Case("design/shared-2-grants", "shared", "RECOVERS", fault_budget=0, grant_budget=2),
    Case("mutant/no-quarantine", "exclusive", "FRESH", disabled_rule="quarantine"),
    Case("mutant/no-event-retention", "exclusive", "FRESH", disabled_rule="event_retention"),
    Case("mutant/no-epoch", "exclusive", "ORDERED", disabled_rule="epoch"),
    Case("mutant/no-sync", "exclusive", "DURABLE", disabled_rule="sync"),
    Case("mutant/no-fence", "shared", "FRESH", disabled_rule="fence"),
    Case("mutant/no-lease", "shared", "FRESH", disabled_rule="lease"),
    Case("mutant/no-poll-after-grant", "perConnection", "ORDERED", disabled_rule="poll_after_grant"),
    Case("handover/exclusive", "exclusive", grant_budget=0, has_handover=True),
    Case("handover/per-connection", "perConnection", grant_budget=0, has_handover=True),
    Case("handover/exclusive-3-changes", "exclusive", change_count=3, fault_budget=0, grant_budget=0, has_handover=True),
    Case("handover/exclusive-and-grant", "exclusive", fault_budget=0, has_handover=True),
    Case("handover/per-connection-and-grant", "perConnection", fault_budget=0, has_handover=True),
    Case("handover-mutant/no-retained-event", "exclusive", "FRESH", disabled_rule="retained_event", grant_budget=0, has_handover=True),
    Case("handover-mutant/no-same-connection", "exclusive", "COVERED", disabled_rule="same_connection", grant_budget=0, has_handover=True),
    Case("handover-mutant/no-answered-poll", "exclusive", "COVERED", disabled_rule="answered_poll", grant_budget=0, has_handover=True),
    Case("handover-mutant/open-gap", "exclusive", "COVERED", disabled_rule="no_open_gap", grant_budget=0, has_handover=True),
    Case("handover-mutant/no-overlap", "perConnection", "COVERED", disabled_rule="overlap", grant_budget=0, has_handover=True),
    Case("merger/per-connection", "perConnection", merges_both_gateways=True),
    Case("merger/shared", "shared", "FRESH", merges_both_gateways=True),
    Case("limit/silent-overflow", "exclusive", "COVERED", has_cache=False, signals_overflow=False),
    Case("limit/cache-and-overtaking", "exclusive", "FRESH", replies_overtake_events=True),
]


def run_case(case: Case) -> bool:
    gc.disable()
    result, state_count, trace = check_case(case)
    remark = "" if result == case.expected_result else f" (expected {case.expected_result})"
    print(f"{case.name}: {result}{remark}, {state_count:,} states" + ("\n    " + "; ".join(trace) if trace else ""),
          flush=True)
    return result == case.expected_result


if __name__ == "__main__":
    selected_cases = [case for case in CASES if case.name.startswith(tuple(sys.argv[1:]) or "")]
    with Pool(4, maxtasksperchild=1) as pool:
        sys.exit(0 if all(pool.map(run_case, selected_cases, chunksize=1)) else 1)
