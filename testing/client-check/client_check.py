#!/usr/bin/env python3
"""Record a client beside other load on a disposable cluster, and check the promises that scripts/fault-check does not.

Run it on the simulator's host. Exit status 1 means a violation, or a check that had no case or missed a corrupted record.
"""

import argparse
import json
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_scenarios import ApiScenarios
from checks import CHECKS
from corruptions import detects_corruption
from field_scenarios import FieldScenarios
from history import FieldTruth, History
from loading_checks import LOADING_CHECKS
from loading_islands import list_islands
from loading_scenarios import LoadingScenarios
from recording import RecordingClient, read_json_lines

FIELD_PROMISES = ("RECLOSING", "GRID_FOLLOWING", "WITHDRAWALS", "WRITE_SKEW")
JOURNAL_PROMISES = ("READ_CONTENT", "DURABLE_RECORDS", "ONE_JOURNAL", "EXPIRED_REQUESTS", "EVENT_STREAM")
EXPORT_TIMEOUT_S = 20


def record_run(cluster_file: Path, record_file: Path, field_files: list[Path], duration_s: float, has_trips: bool) -> None:
    client = RecordingClient(cluster_file, record_file)
    model = client.call_simulator("GET", "/model")
    if model is None:
        sys.exit(f"the simulator of {cluster_file} did not return its model")
    api = ApiScenarios(client, model, field_files)
    islands = list_islands(model) if has_trips else []
    client.add_record("start", hasTrips=has_trips, hasIslands=bool(islands))
    stop = threading.Event()
    # Each scenario, its pause between two runs in seconds, and the number of its instances.
    scenarios: list[tuple[Callable[[], None], float, int]] = [
        (api.read_changed_station, 0.04, 1), (api.read_statuses, 0.5, 1), (api.add_and_remove_tag, 0.3, 1), (api.send_with_deadline, 0.1, 4),
        (api.send_with_copies, 0.2, 1), (api.create_and_revoke_token, 1, 1), (api.download_model, 4, 1), (api.follow_events, 0.05, 1),
        (api.mark_source, 1, 1)]
    if has_trips:
        field = FieldScenarios(client, model, stop)
        scenarios += [(field.probe_farm, 1, 1), (field.probe_line, 1, 3)]
    for station in islands:
        loading = LoadingScenarios(client, station, stop)
        scenarios += [(loading.run_probes, 0, 1), (loading.read_power, 0.4, 1)]
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop.set())

    def repeat_scenario(scenario: Callable[[], None], pause_s: float) -> None:
        try:
            while not stop.wait(pause_s):
                scenario()
        finally:
            stop.set()

    with ThreadPoolExecutor(sum(count for _, _, count in scenarios)) as executor:
        runs = [executor.submit(repeat_scenario, scenario, pause_s) for scenario, pause_s, count in scenarios for _ in range(count)]
        stop.wait(duration_s)
        stop.set()
    for run in runs:
        run.result()
    list(client.executor.map(lambda replica: api.download_exports(replica, EXPORT_TIMEOUT_S), client.replicas))
    client.executor.shutdown()


def check_record(record_file: Path, field_files: list[Path]) -> bool:
    history = History(read_json_lines(record_file), FieldTruth(event for path in field_files for event in read_json_lines(path)))
    if not history.records["export"]:
        print("No replica exported its journal, so the checks that compare with it are skipped.")
    has_passed = bool(history.records["export"])
    start = history.records["start"][0]
    skipped_promises = [*([] if start["hasTrips"] else FIELD_PROMISES), *([] if start["hasIslands"] else LOADING_CHECKS), *([] if history.records["export"] else JOURNAL_PROMISES)]
    print(f"{'Promise':20}{'Cases':>9}{'Violations':>12}  Corrupted record")
    for promise, check in CHECKS.items():
        if promise in skipped_promises:
            continue
        cases = list(check(history))
        violations = [case.evidence for case in cases if not case.holds]
        is_sensitive = detects_corruption(history, promise, len(violations))
        print(f"{promise:20}{len(cases):9}{len(violations):12}  {'detected' if is_sensitive else 'NOT DETECTED'}")
        for violation in violations[:5]:
            print("    " + json.dumps(violation, default=sorted)[:700])
        has_passed &= is_sensitive and not violations
    for record_type in ("command", "read", "tagAddition", "tokenCreation", "stream"):
        print(f"Statuses of {record_type}: {dict(sorted(Counter(record['status'] for record in history.records[record_type]).items()))}")
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json; the directory field beside it has the simulator's recordFile (*.jsonl)")
    parser.add_argument("--record", type=Path, required=True, help="a new file for the record")
    parser.add_argument("--duration", type=float, default=60, help="seconds; SIGTERM ends the recording earlier")
    parser.add_argument("--trips", action="store_true", help="also trip breakers of a model with storm equipment, and move those of loading_islands.py. Beside the fault check, this needs its --restoration")
    parser.add_argument("--check-only", action="store_true", help="check an existing record")
    arguments = parser.parse_args()
    field_files = sorted((arguments.cluster.parent / "field").glob("*.jsonl"))
    if not field_files:
        parser.error(f"{arguments.cluster.parent / 'field'} has no *.jsonl file; set recordFile in the simulator's configuration")
    if arguments.record.exists() != arguments.check_only:
        parser.error(f"--record {arguments.record} " + ("does not exist" if arguments.check_only else "already exists"))
    if not arguments.check_only:
        record_run(arguments.cluster, arguments.record, field_files, arguments.duration, arguments.trips)
        # The simulator writes its record up to 50 ms late.
        time.sleep(0.2)
    sys.exit(0 if check_record(arguments.record, field_files) else 1)


if __name__ == "__main__":
    main()
