#!/usr/bin/env python3
"""orders-30 to -32: an unknown reading ends or raises an alarm of the grid. Each case has its own station.

A: a held, earthed section is live by one sensor while a second reads dead; the live sensor turns unknown (orders-30).
B: a held section with a sensor that reads dead is closed onto a source locally; the breaker turns unknown (orders-30).
C: two operators clear the alarm of a back-fed held section; its sensor turns unknown, then live again (orders-31).
D: a load lost its supply and is back-fed; its open breaker turns unknown (orders-32).
Arguments A to D select cases. --control: no reading turns unknown.
"""

import sys
import time

from cluster_support import ModelBuilder, require_condition, run_test, start_cluster, wait_until


def build_model():
    builder = ModelBuilder()
    for station in "ABCD":
        builder.add_element("sources", f"{station}.G", f"{station}.bus")
        builder.add_switch(f"{station}.Q0", "BREAKER", f"{station}.bus", f"{station}.n", "CLOSED" if station == "D" else "OPEN")
        builder.add_element("voltageSensors", f"{station}.V1", f"{station}.n")
    builder.add_element("voltageSensors", "A.V2", "A.n")
    builder.add_switch("A.Q8", "EARTHING_SWITCH", "A.n", position="CLOSED")
    builder.add_element("loads", "TOWN", "D.n")
    return builder.model


def test_alarms(is_control):
    with start_cluster(build_model(), "--manual-field") as cluster:
        def get_active_alarms():
            return {(alarm["station"], alarm["code"]): alarm for alarm in cluster.get_resource("/v1/alarms")
                    if alarm["code"] in ("HELD_SECTION_LIVE", "EARTHED_SECTION_LIVE", "LOADS_LOST")}

        for station in "ABC":
            cluster.post_request("operator1", "/v1/tags", kind="HOLD", node=f"{station}.n", note="Crew")
        time.sleep(3)
        for station in "ACD":
            cluster.update_field("sensors", f"{station}.V1", kv=132)
        cluster.update_field("devices", "B.Q0", position="CLOSED")
        cluster.update_field("devices", "D.Q0", position="OPEN")
        wait_until(lambda: len(get_active_alarms()) == 5, 15, "five alarms")
        alarm_id = get_active_alarms()["C", "HELD_SECTION_LIVE"]["id"]
        for user in ("operator1", "operator2"):
            cluster.post_request(user, f"/v1/alarms/{alarm_id}/clear", justification="Test voltage")
        time.sleep(3)
        expected = set(get_active_alarms())
        require_condition(len(expected) == 4, f"the active alarms after the clearing are {expected}")
        if not is_control:
            for station in "AC":
                cluster.update_field("sensors", f"{station}.V1", badQuality=True)
            for station in "BD":
                cluster.update_field("devices", f"{station}.Q0", position="BAD_QUALITY")
        time.sleep(4)
        cluster.update_field("sensors", "C.V1", badQuality=False, kv=132)
        time.sleep(4)
        actual = set(get_active_alarms())
        stations = set(sys.argv) & set("ABCD") or set("ABCD")
        return (any(station in stations for station, _ in actual ^ expected),
                f"ended: {sorted(expected - actual)}; raised: {sorted(actual - expected)}")


if __name__ == "__main__":
    run_test(test_alarms)
