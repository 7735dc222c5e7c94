"""An HTTP client that records every attempt. All times are those of CLOCK_MONOTONIC, as in the simulator's record."""

import hashlib
import http.client
import itertools
import json
import queue
import random
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]
SECOND_NS = 1_000_000_000
# Longer than a pause, so that the late reply of a resumed replica is recorded.
REPLY_TIMEOUT_S = 15
RETRY_TIMEOUT_S = 90
NO_REPLY = 0
READER = "supervisor2"


def is_final(exchange: Json) -> bool:
    return exchange["status"] not in (NO_REPLY, 408, 429) and exchange["status"] < 500


def compute_digest(value: Any) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


def summarize_decision(decision: Json) -> Json:
    """Return the fields that the checks read, and a digest of those that must be equal in all copies of the decision."""
    summary = {field: decision[field] for field in ("decisionId", "outcome", "networkVersion", "requestId", "permitId")}
    content = [decision[field] for field in ("device", "action", "permit", "reasons", "notes", "wallTimeMs")]
    reasons = decision["reasons"]
    return summary | {
        "digest": compute_digest([summary, content]),
        "action": decision["action"],
        "codes": [reason["code"] for reason in reasons],
        "dependsOnUnknown": any(reason["dependsOnUnknown"] for reason in reasons),
        "branches": [element["id"] for reason in reasons if reason["code"] == "BRANCH_OVERLOAD" for element in reason["path"]],
        "conflictingPermits": decision["preemptedPermits"] + [reason["conflict"]["permitId"] for reason in reasons if reason["code"] == "PERMIT_CONFLICT"],
        "skipsLoading": any("loading was not checked" in note for note in decision["notes"]),
        "lacksOverride": any(note.startswith("Override ") and " does not apply: " in note for note in decision["notes"]),
    }


def read_json_lines(path: Path) -> Iterator[Json]:
    """Yield the complete lines of a file that another process may still be writing."""
    with path.open() as file:
        yield from (json.loads(line) for line in file if line.endswith("\n"))


class RecordingClient:
    """Calls the replicas and the simulator of a cluster.json. Thread-safe."""

    def __init__(self, cluster_file: Path, record_file: Path) -> None:
        self.cluster = json.loads(cluster_file.read_text())
        self.replicas: list[str] = [replica["id"] for replica in self.cluster["replicas"]]
        self.leader = self.replicas[0]
        self.log_time: tuple[int, int] = (0, 0)
        self.executor = ThreadPoolExecutor(1_000)
        self.request_prefix = f"client-check-{uuid.uuid4().hex[:8]}-"
        self._urls = {replica["id"]: replica["url"] for replica in self.cluster["replicas"]} | {"simulator": self.cluster["simulatorUrl"]}
        self._idle_connections: dict[str, queue.SimpleQueue[http.client.HTTPConnection]] = {name: queue.SimpleQueue() for name in self._urls}
        certificate = self.cluster.get("caCertificate")
        self._tls = ssl.create_default_context(cafile=certificate and cluster_file.parent / certificate, cadata=self.cluster.get("caCertificatePem"))
        self._request_numbers = itertools.count()
        self._record = record_file.open("x", buffering=1)
        self._lock = threading.Lock()

    def add_record(self, record_type: str, **fields: Any) -> None:
        line = json.dumps({"type": record_type} | fields)
        with self._lock:
            self._record.write(line + "\n")

    def create_request_id(self) -> str:
        return self.request_prefix + str(next(self._request_numbers))

    def get_token(self, user: str) -> str:
        return self.cluster["users"][user]["token"]

    def create_connection(self, name: str, timeout_s: float = REPLY_TIMEOUT_S) -> http.client.HTTPConnection:
        url = urlsplit(self._urls[name])
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls)
        return http.client.HTTPConnection(url.netloc, timeout=timeout_s)

    def fetch_bytes(self, name: str, method: str, path: str, token: str, body: Json | None = None, headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        """Send one request without recording it, and return its status and body."""
        try:
            connection = self._idle_connections[name].get_nowait()
        except queue.Empty:
            connection = self.create_connection(name)
        try:
            connection.request(method, path, body and json.dumps(body).encode(), {"Authorization": f"Bearer {token}", "Content-Type": "application/json"} | (headers or {}))
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return NO_REPLY, b""
        self._idle_connections[name].put(connection)
        if response.getheader("interlock-role") == "LEADER":
            self.leader = name
        incarnation, time_ms = response.getheader("interlock-log-time", "0:0").split(":")
        with self._lock:
            self.log_time = max(self.log_time, (int(incarnation), int(time_ms)))
        return response.status, content

    def call_simulator(self, method: str, path: str, body: Json | None = None) -> Json | None:
        status, content = self.fetch_bytes("simulator", method, path, self.cluster["simulatorToken"], body)
        return json.loads(content) if status == 200 else None

    def send_attempt(self, replica: str, record_type: str, method: str, path: str, token: str, body: Json | None = None, headers: dict[str, str] | None = None,
                     summarize: Callable[[Json], Json] = lambda reply: reply, **labels: Any) -> Json:
        """Send one request, and record it with `labels` and with the summary of a successful reply."""
        send_ns = time.monotonic_ns()
        status, content = self.fetch_bytes(replica, method, path, token, body, headers)
        exchange = {"replica": replica, "sendNs": send_ns, "receiveNs": time.monotonic_ns(), "status": status,
                    "reply": summarize(json.loads(content)) if status == 200 else content[:300].decode(errors="replace")} | labels
        self.add_record(record_type, **exchange)
        return exchange

    def send_until_final(self, *arguments: Any, **options: Any) -> Json | None:
        """Repeat `send_attempt` on successive replicas, leaving earlier attempts open, and return the first final exchange."""
        end_s = time.monotonic() + RETRY_TIMEOUT_S
        attempts: set[Future[Json]] = set()
        for index, replica in enumerate(itertools.cycle(random.sample(self.replicas, len(self.replicas)))):
            attempts.add(self.executor.submit(self.send_attempt, replica, *arguments, **options))
            retry_s = time.monotonic() + min(0.1 * (index + 1), 1)
            while attempts and time.monotonic() < retry_s:
                finished, attempts = wait(attempts, retry_s - time.monotonic(), FIRST_COMPLETED)
                for attempt in finished:
                    if is_final(attempt.result()):
                        return attempt.result()
            time.sleep(max(0, retry_s - time.monotonic()))
            if retry_s > end_s:
                break
        return None

    def send_to_all(self, *arguments: Any, **options: Any) -> list[Future[Json]]:
        return [self.executor.submit(self.send_attempt, replica, *arguments, **options) for replica in self.replicas]
