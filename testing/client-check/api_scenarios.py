"""Requests that move nothing, and so can run beside any other client: tags, marks, tokens, reads, deadlines, copies and event streams."""

import csv
import hashlib
import http.client
import io
import json
import random
import secrets
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import wait
from pathlib import Path

from recording import NO_REPLY, READER, RETRY_TIMEOUT_S, SECOND_NS, Json, RecordingClient, is_final, summarize_decision

COMMAND_USER = "operator59"
TAG_USER = "operator58"
TOKEN_USER = "operator57"
STREAM_SILENCE_S = 3
MARKED_SOURCE_COUNT = 16


def summarize_station(view: Json) -> Json:
    return {"networkVersion": view["networkVersion"], "modelHash": view["modelHash"], "readings": view["readings"], "tags": [tag["id"] for tag in view["tags"]]}


def get_permit_id(exchange: Json | None) -> str | None:
    return exchange["reply"]["permitId"] if exchange and exchange["status"] == 200 else None


def find_permit_state(client: RecordingClient, exchange: Json | None) -> str | None:
    """Return the present state of the permit that `exchange` got, or None if it got none."""
    if not get_permit_id(exchange):
        return None
    permit = client.send_until_final("permit", "GET", f"/v1/permits/{get_permit_id(exchange)}", client.get_token(READER), summarize=lambda reply: {"state": reply["state"]})
    return permit["reply"]["state"] if permit and permit["status"] == 200 else "UNKNOWN"


def cancel_permit(client: RecordingClient, exchange: Json | None) -> None:
    if get_permit_id(exchange):
        path = f"/v1/permits/{get_permit_id(exchange)}?requestId={client.create_request_id()}"
        client.send_until_final("cancellation", "DELETE", path, client.get_token(COMMAND_USER), summarize=lambda permit: {"state": permit["state"]})


class ApiScenarios:
    def __init__(self, client: RecordingClient, model: Json, field_files: list[Path]) -> None:
        self.client = client
        self.stations = [station["id"] for station in model["stations"]]
        self.earthing_switches = [switch for switch in model["switches"] if switch["kind"] == "EARTHING_SWITCH" and switch["normalPosition"] == "OPEN"]
        station_by_node = {node["id"]: node["station"] for node in model["nodes"]}
        self.station_by_source = {source["id"]: station_by_node[source["node"]] for source in model["sources"][:MARKED_SOURCE_COUNT]}
        self.mark_count = 0
        self.revoked_tokens: list[tuple[str, str]] = []
        self.last_event_id: str | None = None
        self._field_files = [path.open("rb") for path in field_files]
        self._recent_changes: deque[tuple[int, str]] = deque()
        for file in self._field_files:
            file.seek(0, io.SEEK_END)

    def read_station(self, replica: str, station: str) -> Json:
        return self.client.send_attempt(replica, "read", "GET", f"/v1/stations/{station}/coloring", self.client.get_token(READER), summarize=summarize_station, station=station)

    def read_everywhere(self, station: str) -> None:
        for replica in self.client.replicas:
            self.client.executor.submit(self.read_station, replica, station)

    def read_changed_station(self) -> None:
        """Read a station in which a switch changed just over 2 s ago, so that its earlier reading is no longer allowed."""
        for file in self._field_files:
            for line in file:
                if line.startswith(b"{") and line.endswith(b"\n") and b'"position"' in line:
                    event = json.loads(line)
                    self._recent_changes.append((event["timeNs"], event["station"]))
        stations = []
        while self._recent_changes and self._recent_changes[0][0] < time.monotonic_ns() - 2 * SECOND_NS:
            stations.append(self._recent_changes.popleft()[1])
        self.client.executor.submit(self.read_station, random.choice(self.client.replicas), random.choice(stations or self.stations))

    def read_statuses(self) -> None:
        fields = ("role", "term", "ready", "freshStationCount", "verificationMismatchCount")
        self.client.send_to_all("status", "GET", "/v1/status", self.client.get_token(READER), summarize=lambda status: {field: status[field] for field in fields}
                                | {"voters": [member["replicaId"] for member in status["members"] if member["isVoter"]]})

    def add_and_remove_tag(self) -> None:
        client, switch = self.client, random.choice(self.earthing_switches)
        key, token = client.create_request_id(), client.get_token(TAG_USER)
        body = {"requestId": key, "kind": "DO_NOT_OPERATE", "device": switch["id"], "note": key}
        added = client.send_until_final("tagAddition", "POST", "/v1/tags", token, body, summarize=lambda tag: {"id": tag["id"]}, key=key, station=switch["station"])
        if added and added["status"] == 200:
            self.read_everywhere(switch["station"])
            time.sleep(random.uniform(0, 0.5))
            tag = added["reply"]["id"]
            client.send_until_final("tagRemoval", "DELETE", f"/v1/tags/{tag}?requestId={client.create_request_id()}", token, summarize=lambda reply: {"id": reply["id"]})
            self.read_everywhere(switch["station"])

    def mark_source(self) -> None:
        """Mark one source or end its mark. Then read it, and another one whose mark may be older than a fault, on every replica."""
        client, sources = self.client, list(self.station_by_source)
        source, is_unavailable = random.choice(sources), random.random() < 0.5
        self.mark_count += 1
        body = {"requestId": client.create_request_id(), "source": source, "unavailable": is_unavailable, "justification": "Client check"}
        if not client.send_until_final("sourceMark", "POST", "/v1/source-marks", client.get_token(TAG_USER), body, source=source, unavailable=is_unavailable, number=self.mark_count):
            # An unanswered mark could take effect after a later one.
            del self.station_by_source[source]
            return
        for read_source in (source, random.choice(sources)):
            client.send_to_all("sources", "GET", f"/v1/sources?station={self.station_by_source[read_source]}", client.get_token(READER), source=read_source,
                               summarize=lambda reply: {"unavailable": [entry["id"] for entry in reply if entry["mark"]]})

    def create_command(self) -> Json:
        return {"requestId": self.client.create_request_id(), "device": random.choice(self.earthing_switches)["id"], "action": "CLOSE"}

    def send_with_deadline(self) -> None:
        """Send a command that reaches its replica around its deadline, and settle it afterwards on the others."""
        client, body = self.client, self.create_command()
        incarnation, log_time_ms = client.log_time
        timeout_ms = random.choice((30, 100, 500, 2_000))
        deadline_ms = log_time_ms + timeout_ms
        arguments = ("command", "POST", "/v1/commands", client.get_token(COMMAND_USER), body, {"interlock-deadline": f"{incarnation}:{deadline_ms}"}, summarize_decision)

        def send_original() -> None:
            time.sleep(timeout_ms / 1_000 * random.choice((0, 0, random.uniform(0.5, 1.05), 2)))
            client.send_attempt(random.choice(client.replicas), *arguments, key=body["requestId"], deadlineMs=deadline_ms, sentAfterLogTimeMs=client.log_time[1])

        client.executor.submit(send_original)
        time.sleep(timeout_ms / 1_000)
        cancel_permit(client, client.send_until_final(*arguments, key=body["requestId"], deadlineMs=deadline_ms, sentAfterLogTimeMs=client.log_time[1]))

    def send_with_copies(self) -> None:
        client, body = self.client, self.create_command()
        arguments = ("command", "POST", "/v1/commands", client.get_token(COMMAND_USER), body)
        leader = client.leader
        attempts = [client.executor.submit(client.send_attempt, replica, *arguments, {} if replica == leader else {"interlock-copy": "1"}, summarize_decision,
                                           key=body["requestId"], isCopy=replica != leader) for replica in random.sample(client.replicas, len(client.replicas))]
        wait(attempts, 0.3)
        cancel_permit(client, client.send_until_final(*arguments, summarize=summarize_decision, key=body["requestId"]))

    def use_token(self, token: str, token_id: str) -> None:
        labels = {"summarize": lambda reply: {}, "tokenId": token_id}
        uses = self.client.send_to_all("tokenUse", "GET", "/v1/settings", token, **labels)
        self.client.send_attempt(random.choice(self.client.replicas), "tokenUse", "POST", "/v1/no-operation", token, {"requestId": self.client.create_request_id()}, **labels)
        wait(uses, 0.3)

    def create_and_revoke_token(self) -> None:
        client, token = self.client, secrets.token_hex(32)
        key, own_token = client.create_request_id(), client.get_token(TOKEN_USER)
        created = client.send_until_final("tokenCreation", "POST", "/v1/tokens", own_token, {"requestId": key, "label": key, "tokenHash": hashlib.sha256(token.encode()).hexdigest()})
        if created and created["status"] == 200:
            token_id = created["reply"]["id"]
            self.use_token(token, token_id)
            client.send_until_final("tokenRevocation", "DELETE", f"/v1/tokens/{token_id}?requestId={client.create_request_id()}", own_token, tokenId=token_id)
            self.revoked_tokens.append((token, token_id))
            self.use_token(token, token_id)
            self.use_token(*random.choice(self.revoked_tokens))

    def download_model(self) -> None:
        """Record the model of one replica, if reads before and after the download name the same hash."""
        replica = random.choice(self.client.replicas)
        before = self.read_station(replica, self.stations[0])
        status, content = self.client.fetch_bytes(replica, "GET", "/v1/model", self.client.get_token(READER))
        after = self.read_station(replica, self.stations[0])
        if before["status"] == status == after["status"] == 200 and before["reply"]["modelHash"] == after["reply"]["modelHash"]:
            self.client.add_record("model", replica=replica, modelHash=after["reply"]["modelHash"], digest=hashlib.sha256(content).hexdigest())

    def follow_events(self) -> None:
        """Resume the event stream on a random replica, and leave it in the middle of a round after up to 4 s."""
        replica = random.choice(self.client.replicas)
        connection = self.client.create_connection(replica, STREAM_SILENCE_S)
        headers = {"Authorization": f"Bearer {self.client.get_token(READER)}"} | ({"Last-Event-ID": self.last_event_id} if self.last_event_id else {})
        events: list[list[int | str]] = []
        first_id, status, end_s = self.last_event_id, NO_REPLY, time.monotonic() + random.uniform(0.3, 4)
        fields: dict[str, str] = {}
        try:
            connection.request("GET", "/v1/events?types=decision,movement", headers=headers)
            response = connection.getresponse()
            status = response.status
            while status == 200 and time.monotonic() < end_s and (line := response.readline().decode()).endswith("\n"):
                if line != "\n":
                    name, _, value = line.rstrip("\n").partition(": ")
                    fields[name] = value
                    continue
                if fields.get("event") in ("decision", "movement"):
                    event = json.loads(fields["data"])
                    resource = event["resource"]
                    events.append([event["networkVersion"], resource.get("decisionId", ""), resource.get("logTimeMs", 0)])
                self.last_event_id = fields.get("id", self.last_event_id)
                first_id = first_id or self.last_event_id
                fields = {}
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.client.add_record("stream", replica=replica, status=status, firstId=first_id, lastId=self.last_event_id, events=events)

    def download_exports(self, replica: str, timeout_s: float = RETRY_TIMEOUT_S) -> None:
        """Record the journal of `replica` and the decisions of COMMAND_USER, or nothing if it does not answer."""
        def download_export(path: str, parse: Callable[[str], list]) -> list | None:
            end_s = time.monotonic() + timeout_s
            while time.monotonic() < end_s:
                status, content = self.client.fetch_bytes(replica, "GET", path, self.client.get_token(READER))
                if status == 200:
                    return parse(content.decode("utf-8-sig"))
                if is_final({"status": status}):
                    raise RuntimeError(f"GET {path} on {replica} returned status {status}: {content[:300]!r}")
                time.sleep(0.5)
            return None

        journal = download_export("/v1/journal-export", lambda text: [
            [int(row["networkVersion"]), row["kind"], row["event"], row["id"], row["hash"][:16]] for row in csv.DictReader(io.StringIO(text))])
        decisions = journal and download_export(f"/v1/decision-export?user={COMMAND_USER}", lambda text: [summarize_decision(json.loads(line)) for line in text.splitlines()])
        if decisions is not None:
            self.client.add_record("export", replica=replica, journal=journal, decisions=decisions)
