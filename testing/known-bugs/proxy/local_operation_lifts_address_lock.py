#!/usr/bin/env python3
"""proxy-22: a local operation long after the command lifts WRONG_DEVICE_MOVED and restores the disproved verification (X18, X20, B1).

The output of breaker Q0 is wired to the drive of disconnector Q1. The SCADA's opening of Q0 opens Q1 under load, and both are locked.
70 s later, when that command has FAILED, the crew restores the bay locally: open Q0, close Q1, close Q0.
--control: the crew closes only Q1.
"""

from proxy_fixture import ACTTERM, CLOSED, IS_CONTROL, OPEN, Outstation, Station, replace, require_value, run_check, start_cluster, time, wait_until


class MiswiredOutstation(Outstation):
    def run_command(self, connection, request, switch, target):
        self.move_switch(self.switches["A.Q1"], target)
        switch.is_moving = False
        connection.send_asdus(replace(request, cause=ACTTERM, is_negative=True))


def check_address_lock():
    station = Station("A", {"requireVerified": True}, MiswiredOutstation())
    breaker, disconnector = station.switches["Q0"], station.switches["Q1"]
    with start_cluster([station]) as cluster:
        for user in ("operator1", "operator2"):
            cluster.call_api("/v1/points/A.Q0/verify", {"justification": "Compared with the drawings"}, user)
        master = cluster.connect_scada(station)
        require_value(master.operate_switch(breaker, OPEN, timeout_s=0)[:2] == [True, True], "a confirmed execute")
        require_value(wait_until(lambda: "WRONG_DEVICE_MOVED" in cluster.list_alarm_codes(), 10, 0.2), "WRONG_DEVICE_MOVED")
        time.sleep(70)
        permit_state = cluster.call_api(f"/v1/permits/{cluster.list_decisions()[-1]['permit']['id']}")["state"]
        steps = [(disconnector, CLOSED)] if IS_CONTROL else [(breaker, OPEN), (disconnector, CLOSED), (breaker, CLOSED)]
        for switch, target in steps:
            station.outstation.move_switch(switch, target)
            time.sleep(2)
        alarms, is_verified = cluster.list_alarm_codes(), cluster.call_api("/v1/points/A.Q0")["verified"]
        results = cluster.connect_scada(station).operate_switch(breaker, OPEN, timeout_s=0)
        has_opened = wait_until(lambda: disconnector.position == OPEN, 5)
        return has_opened, (f"the first command was {permit_state}; after the local operation the alarms are {alarms}, Q0 has verified={is_verified}; "
                            f"the next opening of Q0 gets {results}; Q1 opened under load again: {has_opened}")


run_check(check_address_lock)
