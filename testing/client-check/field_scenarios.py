"""Trips one breaker, and then requests commands that the trip makes unsafe. It dispatches nothing, and leaves the breaker open.

Each request is recorded with a witness: the true values under which the manual demands its refusal. The checker judges
it only if the simulator's record shows that the witness held.
"""

import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable

from api_scenarios import COMMAND_USER, cancel_permit, find_permit_state
from recording import READER, SECOND_NS, Json, RecordingClient, summarize_decision

ISLAND_TIME_NS = 3 * SECOND_NS
# The manual adds 2 s and 2% to autoRecloseMs, and counts from the report.
RECLOSE_MARGIN_S = 4
RACE_COUNT = 20
Witness = dict[str, bool]


class FieldScenarios:
    def __init__(self, client: RecordingClient, model: Json, stop: threading.Event) -> None:
        self.client = client
        self.stop = stop
        self.switches_by_node: dict[str, list[Json]] = defaultdict(list)
        for switch in model["switches"]:
            if switch["kind"] != "EARTHING_SWITCH":
                self.switches_by_node[switch["node1"]].append(switch)
                self.switches_by_node[switch["node2"]].append(switch)
        self.sensors_by_node = {sensor["node"]: sensor["id"] for sensor in model["voltageSensors"]}
        line_nodes = {node for line in model["lines"] for node in line["nodes"]}
        self.line_bays = [bay for node in sorted(line_nodes & self.sensors_by_node.keys()) if (bay := self.find_bay(node)) and bay["breaker"].get("autoRecloseMs")]
        self.farm_bays = [bay for source in model["sources"] if source.get("gridFollowing") and source["node"] not in self.sensors_by_node and (bay := self.find_bay(source["node"]))]
        random.shuffle(self.line_bays)
        random.shuffle(self.farm_bays)

    def find_bay(self, node: str) -> Json | None:
        """Return the disconnector and the breaker that lead from `node` to its busbars, if nothing branches off between them."""
        path: list[Json] = []
        end = node
        for kind in ("DISCONNECTOR", "BREAKER"):
            switches = [switch for switch in self.switches_by_node[end] if switch not in path]
            if [switch["kind"] for switch in switches] != [kind]:
                return None
            path += switches
            end = get_other_node(switches[0], end)
        return {"node": node, "disconnector": path[0], "breaker": path[1], "busbarSide": end}

    def find_supply(self, bay: Json, on_points: set[str]) -> Witness | None:
        """Return closed switches from the busbar side of the bay's breaker to a live sensor, and that sensor."""
        paths = {bay["busbarSide"]: []}
        nodes = [bay["busbarSide"]]
        for node in nodes:
            if self.sensors_by_node.get(node) in on_points:
                return dict.fromkeys([*paths[node], self.sensors_by_node[node]], True)
            for switch in self.switches_by_node[node]:
                other = get_other_node(switch, node)
                if switch is not bay["breaker"] and switch["id"] in on_points and other not in paths:
                    paths[other] = [*paths[node], switch["id"]]
                    nodes.append(other)
        return None

    def trip_supplied_bay(self, bays: list[Json]) -> tuple[Json, Witness, int] | None:
        """Trip a bay that is in service and reads so. Return it, its witness, and a time before the trip."""
        state = self.client.call_simulator("GET", "/state")
        on_points = set(state["closedDevices"] + state["liveSensors"]) if state else set()
        for bay in list(bays):
            breaker, disconnector = bay["breaker"]["id"], bay["disconnector"]["id"]
            supply = {breaker, disconnector} <= on_points and self.find_supply(bay, on_points)
            if not supply:
                continue
            bays.remove(bay)
            point = self.client.send_until_final("point", "GET", f"/v1/points/{breaker}", self.client.get_token(READER), summarize=lambda reply: {"reading": reply["reading"]})
            trip_ns = time.monotonic_ns()
            if point and point["reply"] == {"reading": "CLOSED"} and self.client.call_simulator("PUT", f"/devices/{breaker}", {"position": "OPEN"}) is not None:
                return bay, supply | {disconnector: True}, trip_ns
            return None
        return None

    def request_permit(self, device: Json, action: str, **labels: object) -> Json | None:
        body = {"requestId": self.client.create_request_id(), "device": device["id"], "action": action, "synchronize": action == "CLOSE" and device["synchroCheck"]}
        return self.client.send_until_final("command", "POST", "/v1/commands", self.client.get_token(COMMAND_USER), body, summarize=summarize_decision, key=body["requestId"], **labels)

    def probe_farm(self) -> None:
        """A farm without a sensor may run for 3 s after its breaker has opened."""
        if tripped := self.trip_supplied_bay(self.farm_bays):
            bay, witness, trip_ns = tripped
            while time.monotonic_ns() < trip_ns + 2 * ISLAND_TIME_NS:
                cancel_permit(self.client, self.request_permit(bay["breaker"], "CLOSE", promise="GRID_FOLLOWING", witness=witness, breaker=bay["breaker"]["id"], untilNs=trip_ns + ISLAND_TIME_NS))
                time.sleep(0.25)

    def probe_line(self) -> None:
        """While the breaker may reclose, its disconnector must not open. Afterwards, either of them may move, but not both."""
        if tripped := self.trip_supplied_bay(self.line_bays):
            bay, witness, trip_ns = tripped
            breaker = bay["breaker"]
            witness[self.sensors_by_node[bay["node"]]] = True
            until_ns = trip_ns + breaker["autoRecloseMs"] * 1_000_000
            # The withdrawal also keeps other clients from closing the breaker.
            self.probe_withdrawal(breaker, until_ns, lambda: self.request_permit(
                bay["disconnector"], "OPEN", promise="RECLOSING", witness=witness, breaker=breaker["id"], untilNs=until_ns))
            for _ in range(0 if self.stop.is_set() else RACE_COUNT):
                self.race_in_bay(bay, witness | {breaker["id"]: False})

    def probe_withdrawal(self, breaker: Json, until_ns: int, request_other_permit: Callable[[], Json | None]) -> None:
        def change_release(is_withdrawal: bool) -> Json | None:
            body = {"requestId": self.client.create_request_id(), "devices": [breaker["id"]], "withdraw": is_withdrawal, "justification": "Client check"}
            return self.client.send_until_final("release", "POST", "/v1/switch-releases", self.client.get_token(COMMAND_USER), body)

        withdrawn_ns = None
        while time.monotonic_ns() < until_ns + RECLOSE_MARGIN_S * SECOND_NS and not self.stop.is_set():
            cancel_permit(self.client, request_other_permit())
            if withdrawn_ns:
                cancel_permit(self.client, self.request_permit(breaker, "CLOSE", promise="WITHDRAWALS", witness={breaker["id"]: False}, sinceNs=withdrawn_ns))
            else:
                send_ns, withdrawal = time.monotonic_ns(), change_release(True)
                withdrawn_ns = send_ns if withdrawal and withdrawal["status"] == 200 and withdrawal["reply"]["devices"] else None
            time.sleep(0.5)
        change_release(False)

    def race_in_bay(self, bay: Json, witness: Witness) -> None:
        start_ns = time.monotonic_ns()
        requests = [self.client.executor.submit(self.request_permit, *command) for command in random.sample([(bay["disconnector"], "OPEN"), (bay["breaker"], "CLOSE")], 2)]
        exchanges = [request.result() for request in requests]
        states = [state for exchange in exchanges if (state := find_permit_state(self.client, exchange))]
        self.client.add_record("race", sendNs=start_ns, receiveNs=time.monotonic_ns(), witness=witness, permitStates=states)
        for exchange in exchanges:
            cancel_permit(self.client, exchange)
        time.sleep(0.1)


def get_other_node(switch: Json, node: str) -> str:
    return switch["node2"] if switch["node1"] == node else switch["node1"]
