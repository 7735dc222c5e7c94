#!/usr/bin/env python3
"""Add small islands to a model file, in which the client check knows the true power of every branch.

            +-[Q1]--L1--+---- D0 130 MW
     G --- a+-[Q2]--L2--+b-[F1]-- D1 100 MW
            +-[Q3]--L3--+--T--m+-[F2]-- D2 100 MW
                               +-[F3]-- D3 10 MW

Each line is rated 100 MW. From the normal state, one of the commands "open Qn", "close F1" and "close F2" is safe, and any two overload a line.
"""

import argparse
import json
from pathlib import Path

from recording import Json

STATION_PREFIX = "LOADING"
ISLAND_COUNT = 12
LINE_RATING_MW = 100
BASE_LOAD_MW = 130
LINE_BY_BREAKER = {"Q1": "L1", "Q2": "L2", "Q3": "L3"}
LOAD_MW_BY_BREAKER = {"F1": 100, "F2": 100, "F3": 10}
NORMAL_POSITIONS = dict.fromkeys(LINE_BY_BREAKER, True) | dict.fromkeys(LOAD_MW_BY_BREAKER, False)


def list_islands(model: Json) -> list[str]:
    return [station["id"] for station in model["stations"] if station["id"].startswith(STATION_PREFIX)]


def compute_line_flow_mw(positions: dict[str, bool], breaker: str) -> float:
    """Return the flow of the line behind `breaker`. `positions` is true for each closed breaker of its island."""
    load_mw = BASE_LOAD_MW + sum(power_mw for feeder, power_mw in LOAD_MW_BY_BREAKER.items() if positions[feeder])
    return load_mw / sum(positions[other] for other in LINE_BY_BREAKER) if positions[breaker] else 0


def create_island(station: str) -> Json:
    def create_breaker(name: str, node1: str) -> Json:
        return {"id": f"{station}.{name}", "station": station, "kind": "BREAKER", "node1": f"{station}.{node1}", "node2": f"{station}.{name}.n",
                "normalPosition": "CLOSED" if NORMAL_POSITIONS[name] else "OPEN"}

    def create_branch(name: str, node1: str, node2: str, rating_mw: int) -> Json:
        return {"id": f"{station}.{name}", "nodes": [f"{station}.{node1}", f"{station}.{node2}"], "reactanceOhm": 10, "ratingMw": rating_mw}

    return {
        "nodes": [{"id": f"{station}.{name}", "station": station, "nominalKv": 132} for name in ["a", "b", "m", *(f"{breaker}.n" for breaker in NORMAL_POSITIONS)]],
        "switches": [*(create_breaker(name, "a") for name in LINE_BY_BREAKER), create_breaker("F1", "b"), create_breaker("F2", "m"), create_breaker("F3", "m")],
        "lines": [create_branch(line, f"{breaker}.n", "b", LINE_RATING_MW) for breaker, line in LINE_BY_BREAKER.items()],
        "transformers": [create_branch("T", "b", "m", 200)],
        "sources": [{"id": f"{station}.G", "node": f"{station}.a", "maxPowerMw": 500}],
        "loads": [{"id": f"{station}.D0", "node": f"{station}.b", "activePowerMw": BASE_LOAD_MW},
                  *({"id": f"{station}.D{breaker[1]}", "node": f"{station}.{breaker}.n", "activePowerMw": power_mw} for breaker, power_mw in LOAD_MW_BY_BREAKER.items())],
        "voltageSensors": [{"id": f"{station}.V{node}", "node": f"{station}.{node}"} for node in "ab"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", type=Path, help="the model file, which is rewritten")
    path = parser.parse_args().model
    model = json.loads(path.read_text())
    if list_islands(model):
        parser.error(f"{path} already has stations whose ids start with {STATION_PREFIX}")
    station_count = len(model["stations"])
    for index in reversed(range(ISLAND_COUNT)):
        station = f"{STATION_PREFIX}{index + 1}"
        # The fault check assigns protocols by the order of the stations.
        model["stations"].insert(index * station_count // ISLAND_COUNT, {"id": station, "name": station})
        for list_name, elements in create_island(station).items():
            model.setdefault(list_name, []).extend(elements)
    path.write_text(json.dumps(model))


if __name__ == "__main__":
    main()
