#!/usr/bin/env python3
"""Run the expected-to-fail test of each open bug in cases.tsv against the launcher in $INTERLOCK.

A script exits with 1 if its bug shows, with 0 if it does not, and with 2 if its set-up fails. Only the first is the
expected failure. Some bugs depend on a race, so a case has three attempts to show its bug.
"""

import argparse
import os
import queue
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

DIRECTORY = Path(__file__).resolve().parent
LOG_DIRECTORY = DIRECTORY / "target"
CORES_PER_CASE = 4
MAX_ATTEMPTS = 3
TIMEOUT_S = 400
CLEANUP_TIMEOUT_S = 20
EXPECTED_FAILURE = "failed as expected"
SKIPPED = "skipped"


class Case(NamedTuple):
    """A row of cases.tsv. `requirements` lists programs, and `root`."""

    bug_id: str
    command: str
    requirements: str = ""

    def list_missing_requirements(self) -> list[str]:
        return [name for name in self.requirements.split() if not (os.geteuid() == 0 if name == "root" else shutil.which(name))]


def run_attempt(case: Case, cores: list[int], log_path: Path) -> str:
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-B", *shlex.split(case.command)],
            cwd=DIRECTORY, stdin=subprocess.DEVNULL, stdout=log, stderr=subprocess.STDOUT, start_new_session=True)
    try:
        exit_code = process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)
        with suppress(subprocess.TimeoutExpired):
            process.wait(CLEANUP_TIMEOUT_S)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        return "timed out"
    if exit_code == 0:
        return "passed unexpectedly"
    # An uncaught exception also exits with 1.
    has_crashed = ", in <module>" in log_path.read_text(errors="replace")
    return EXPECTED_FAILURE if exit_code == 1 and not has_crashed else "set-up failed"


def run_case(index: int, case: Case, free_core_groups: "queue.SimpleQueue[list[int]]") -> str:
    if missing := case.list_missing_requirements():
        print(f"{case.bug_id:<15} needs {', '.join(missing)}", flush=True)
        return "lacks a requirement" if os.environ.get("CI") == "true" else SKIPPED
    cores = free_core_groups.get()
    try:
        for attempt in range(1, MAX_ATTEMPTS + 1):
            start_time = time.monotonic()
            log_path = LOG_DIRECTORY / f"{case.bug_id}.{index}.{attempt}.log"
            result = run_attempt(case, cores, log_path)
            print(f"{case.bug_id:<15} {result:<20} {time.monotonic() - start_time:4.0f} s  {case.command}", flush=True)
            if result == EXPECTED_FAILURE:
                break
            print(log_path.read_text(errors="replace")[-1000:], flush=True)
        return result
    finally:
        free_core_groups.put(cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="ID", help="bug ids, with shell wildcards")
    patterns = parser.parse_args().patterns
    all_cases = (Case(*line.split("\t")) for line in (DIRECTORY / "cases.tsv").read_text().splitlines())
    cases = [case for case in all_cases if any(fnmatch(case.bug_id, pattern) for pattern in patterns)]
    if not cases:
        parser.error(f"no case matches {patterns}")
    LOG_DIRECTORY.mkdir(exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    free_core_groups: "queue.SimpleQueue[list[int]]" = queue.SimpleQueue()
    for index in range(max(1, len(cores) // CORES_PER_CASE)):
        free_core_groups.put(cores[index * CORES_PER_CASE:(index + 1) * CORES_PER_CASE])
    with ThreadPoolExecutor(free_core_groups.qsize()) as executor:
        counts = Counter(executor.map(lambda row: run_case(*row, free_core_groups), enumerate(cases)))
    print("Known bugs: " + "; ".join(f"{count} {result}" for result, count in counts.items()))
    sys.exit(0 if counts.keys() <= {EXPECTED_FAILURE, SKIPPED} else 1)


if __name__ == "__main__":
    main()
