#!/usr/bin/env python3
"""core-16: an opening is DISPATCHED to the IEC 104 connection of a gateway that died with the leader, and is never sent.

Both gateways poll each station. The leader and the followed gateway are killed together, as in the loss of one site.
Openings follow 0 to 0.9 s later. --control kills the leader and the other gateway.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import ModelBuilder, get_codes, require_condition, run_test, start_cluster, wait_until

BREAKER_COUNT = 10
OPENING_INTERVAL_S = 0.1
RESULT_DELAY_S = 7


def test_opening_delivery(is_control):
    builder = ModelBuilder()
    for index in range(BREAKER_COUNT):
        builder.add_switch(f"A.Q{index}", "BREAKER", "A.bus", f"A.n{index}", position="CLOSED")
    with start_cluster(builder.model, "--iec104-stations", "all") as cluster:
        cluster.wait_for_fresh_stations()
        time.sleep(3)
        leader = wait_until(cluster.find_leader, 5, "a leader")
        active_gateway = cluster.get_resource("/v1/links")[0]["activeGateway"]
        gateway = next(each for each in cluster.description["gateways"] if (each["id"] == active_gateway) != is_control)
        cluster.replicas = [replica for replica in cluster.replicas if replica is not leader]
        os.kill(leader["pid"], signal.SIGKILL)
        os.kill(gateway["pid"], signal.SIGKILL)

        def send_opening(index):
            time.sleep(index * OPENING_INTERVAL_S)
            return cluster.submit_command(f"A.Q{index}", "OPEN", dispatch=True)

        with ThreadPoolExecutor(BREAKER_COUNT) as executor:
            decisions = list(executor.map(send_opening, range(BREAKER_COUNT)))
        time.sleep(RESULT_DELAY_S)
        closed_devices = cluster.call_simulator("GET", "/state")["closedDevices"]
        lost_count = 0
        for decision in decisions:
            is_dispatched = decision["outcome"] == "DISPATCHED"
            require_condition(is_dispatched or get_codes(decision) == ["UNDELIVERABLE"], f"unexpected refusal: {decision}")
            is_closed = decision["device"] in closed_devices
            print(decision["device"], decision["outcome"], get_codes(decision), decision["notes"],
                  cluster.get_permit_state(decision) if is_dispatched else "", "CLOSED" if is_closed else "OPEN")
            lost_count += is_dispatched and is_closed
        return lost_count > 0, f"{lost_count} of {BREAKER_COUNT} openings were DISPATCHED after the kill and never executed"


if __name__ == "__main__":
    run_test(test_opening_delivery)
