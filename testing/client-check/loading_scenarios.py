"""Moves the breakers of one loading island through the simulator, and requests commands that would overload its lines.

It dispatches only permits that must be refused. As in field_scenarios, a request is judged only if its witness held.
"""

import random
import threading
import time

from api_scenarios import COMMAND_USER, TAG_USER, cancel_permit, find_permit_state, get_permit_id
from loading_islands import NORMAL_POSITIONS
from recording import READER, SECOND_NS, Json, RecordingClient, summarize_decision

# The simulator computes new flows 20 ms after a movement at 420 stations, and later if it is busy.
MEASUREMENT_DELAY_NS = 300_000_000
SETTLING_TIME_S = 2 + MEASUREMENT_DELAY_NS / SECOND_NS
RACING_BREAKERS = ("Q1", "Q2", "Q3", "F1", "F2")
RACE_COUNT = 8
POSITION_POLL_COUNT = 100


class LoadingScenarios:
    def __init__(self, client: RecordingClient, station: str, stop: threading.Event) -> None:
        self.client = client
        self.station = station
        self.stop = stop
        # For each breaker, its contact and since when this client has kept it there.
        self.witness: dict[str, tuple[bool, int]] = {}

    def read_power(self) -> None:
        self.client.executor.submit(
            self.client.send_attempt, random.choice(self.client.replicas), "power", "GET", f"/v1/stations/{self.station}/coloring", self.client.get_token(READER),
            summarize=lambda reply: {branch["id"]: branch["powerMw"] for branch in reply["loadings"] if branch["powerMw"] is not None}, station=self.station)

    def run_probes(self) -> None:
        for probe in (self.race_commands, self.probe_dispatch, self.probe_overrides):
            if self.move_breakers(NORMAL_POSITIONS) and not self.stop.wait(SETTLING_TIME_S):
                probe()

    def move_breakers(self, positions: dict[str, bool]) -> bool:
        """Return whether the simulator has applied all `positions`."""
        for name, is_closed in positions.items():
            device = f"{self.station}.{name}"
            if self.stop.is_set() or self.client.call_simulator("PUT", f"/devices/{device}", {"position": "CLOSED" if is_closed else "OPEN"}) is None:
                return False
            self.witness[device] = (is_closed, time.monotonic_ns())
        return True

    def send_request(self, path: str, body: Json, **labels: object) -> Json | None:
        key = self.client.create_request_id()
        return self.client.send_until_final("command", "POST", path, self.client.get_token(COMMAND_USER), body | {"requestId": key}, summarize=summarize_decision,
                                            key=key, station=self.station, positions=dict(self.witness), **labels)

    def request_permit(self, name: str, override_id: str | None = None, **labels: object) -> Json | None:
        """Request the command that takes the breaker `name` out of its normal position."""
        return self.send_request("/v1/commands", {"device": f"{self.station}.{name}", "action": "OPEN" if NORMAL_POSITIONS[name] else "CLOSE", "overrideId": override_id}, **labels)

    def race_commands(self) -> None:
        for _ in range(RACE_COUNT):
            exchanges = list(self.client.executor.map(self.request_permit, random.sample(RACING_BREAKERS, 2)))
            states = [find_permit_state(self.client, exchange) for exchange in exchanges]
            if all(exchange and exchange["status"] == 200 for exchange in exchanges):
                self.client.add_record("loadingRace", receiveNs=time.monotonic_ns(), positions=self.witness, permitStates=states,
                                       replies=[exchange["reply"] for exchange in exchanges if exchange])
            for exchange in exchanges:
                cancel_permit(self.client, exchange)

    def probe_dispatch(self) -> None:
        """After the permit for F1, F2 closes, which changes the power at F1 but none of its sections. The dispatch follows the power, or only the position."""
        permit = self.request_permit("F1")
        if get_permit_id(permit) and self.move_breakers({"F2": True}):
            is_settled = random.random() < 0.5
            if not self.stop.wait(SETTLING_TIME_S) if is_settled else self.wait_until_closed("F2"):
                self.send_request(f"/v1/permits/{get_permit_id(permit)}/dispatch", {}, loadingPromise="OVERLOADS", followsPower=is_settled)
        cancel_permit(self.client, permit)

    def wait_until_closed(self, name: str) -> bool:
        for _ in range(POSITION_POLL_COUNT):
            point = self.client.send_attempt(self.client.leader, "point", "GET", f"/v1/points/{self.station}.{name}", self.client.get_token(READER),
                                             summarize=lambda reply: {"reading": reply["reading"]})
            if point["reply"] == {"reading": "CLOSED"}:
                return True
            time.sleep(0.02)
        return False

    def probe_overrides(self) -> None:
        """Without L3, the close of F1 overloads L1 and L2. Its override covers a higher loading of those, but not L3."""
        if not self.move_breakers({"Q3": False}) or self.stop.wait(SETTLING_TIME_S):
            return
        refusal = self.request_permit("F1", loadingPromise="OVERLOADS")
        override_id = self.create_override(refusal)
        if override_id and refusal and self.move_breakers(random.choice(({"F3": True}, {"Q3": True, "Q2": False}))) and not self.stop.wait(SETTLING_TIME_S):
            cancel_permit(self.client, self.request_permit("F1", override_id, loadingPromise="OVERRIDE_BRANCHES", overriddenBranches=refusal["reply"]["branches"]))
        cancel_permit(self.client, refusal)

    def create_override(self, refusal: Json | None) -> str | None:
        """Return the id of an approved override of `refusal`, if the service grants one."""
        if not refusal or refusal["status"] != 200 or refusal["reply"]["codes"] != ["BRANCH_OVERLOAD"]:
            return None

        def send_step(path: str, user: str, body: Json) -> str | None:
            exchange = self.client.send_until_final("override", "POST", path, self.client.get_token(user), body | {"requestId": self.client.create_request_id()},
                                                    summarize=lambda reply: {"id": reply["id"]})
            return exchange["reply"]["id"] if exchange and exchange["status"] == 200 else None

        override_id = send_step("/v1/overrides", COMMAND_USER, {"decisionId": refusal["reply"]["decisionId"], "justification": "Client check"})
        return override_id and send_step(f"/v1/overrides/{override_id}/approve", TAG_USER, {})
