"""proxy-10: an observation must have the verdict from just before the switch left its position (X21).

At a shadow station the feeder is isolated. The position of its open earthing switch Q8 gets the NT (not topical) bit. The
feeder is then energized. 5 s later Q8 reports travel with good quality, and closes onto the live feeder.
--control: Q8 keeps good quality.
"""

from proxy_fixture import CLOSED, IS_CONTROL, OPEN, Station, log_message, require_value, run_check, start_cluster, time, wait_until

NOT_TOPICAL = 0x40


class StationWithoutLoad(Station):
    def build_network(self):
        return super().build_network() | {"loads": []}


def check_observation():
    station = StationWithoutLoad("A", {"shadow": True})
    outstation, switches = station.outstation, station.switches
    switches["Q0"].position = switches["Q9"].position = OPEN
    with start_cluster([station]) as cluster:
        time.sleep(1)
        if not IS_CONTROL:
            outstation.set_position(switches["Q8"], OPEN | NOT_TOPICAL)
        for name in "Q9", "Q0":
            time.sleep(2)
            outstation.move_switch(switches[name], CLOSED)
        time.sleep(5)
        preview = cluster.call_api("/v1/what-if", {"device": switches["Q8"].id, "action": "CLOSE"})
        require_value(preview["outcome"] == "REFUSED", "a refusal of closing Q8")
        outstation.move_switch(switches["Q8"], CLOSED)
        observation = require_value(wait_until(lambda: next((
            observation for observation in cluster.call_api("/v1/observations")["observations"]
            if observation["device"] == switches["Q8"].id), None), 10, 0.5), "an observation of Q8")
        log_message(f"observation: {({key: value for key, value in observation.items() if key != 'reasons'})}")
        return observation["outcome"] != "REFUSED", (
            f"just before Q8 moved (version {preview['networkVersion']}) the verdict was REFUSED "
            f"{[reason['code'] for reason in preview['reasons']]}; the observation says {observation['outcome']}")


run_check(check_observation)
