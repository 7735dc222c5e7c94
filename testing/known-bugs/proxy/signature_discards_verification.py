"""proxy-17: the arrival of the commanded switch must lift ADDRESS_UNVERIFIED (X20).

The station is verified. The SCADA closes breaker TIE through its synchro-check relay, which takes 8 s. Meanwhile B0 is closed
locally, which raises WRONG_DEVICE_MOVED, and one operator signs the station again. Then TIE closes.
--control: nobody signs.
"""

from proxy_fixture import CLOSED, IS_CONTROL, OPEN, Outstation, Station, describe_decision, require_value, run_check, start_cluster, time, uuid, wait_until


class SynchronizingOutstation(Outstation):
    def run_command(self, connection, request, switch, target):
        time.sleep(8 if request.address == switch.synchronize_address else 0)
        super().run_command(connection, request, switch, target)


def sign_station(cluster, user):
    cluster.call_api("/v1/stations/A/verify", {"requestId": str(uuid.uuid4()), "justification": "Site test"}, user)


def check_verification():
    station = Station("A", {"requireVerified": True}, SynchronizingOutstation())
    tie, spare = station.switches["TIE"], station.switches["B0"]
    with start_cluster([station]) as cluster:
        for user in "operator1", "operator2":
            sign_station(cluster, user)
        master = cluster.connect_scada(station)
        require_value(master.operate_switch(tie, CLOSED, tie.synchronize_address, 0)[:2] == [True, True], "a confirmed execute")
        station.outstation.move_switch(spare, CLOSED)
        require_value(wait_until(lambda: "WRONG_DEVICE_MOVED" in cluster.list_alarm_codes(), 4, 0.2), "WRONG_DEVICE_MOVED")
        if not IS_CONTROL:
            sign_station(cluster, "operator1")
        require_value(wait_until(lambda: tie.position == CLOSED, 10), "TIE to close")
        time.sleep(3)
        alarms = cluster.list_alarm_codes()
        master.operate_switch(spare, OPEN)
        return spare.position != OPEN, f"after TIE has closed: alarms {alarms}, {describe_decision(cluster.list_decisions()[-1])}"


run_check(check_verification)
