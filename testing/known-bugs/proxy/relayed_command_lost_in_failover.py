"""proxy-8: a failover must not change the record of a command that was relayed in shadow mode (X21, X22, T1).

The leader is killed, and at once the SCADA executes an opening at station A and a synchronized close at station B. The
drives start 1.5 s later, when a new leader serves.
--control: the leader is killed 3 s before the executes.
"""

from proxy_fixture import CLOSED, IS_CONTROL, OPEN, Station, build_command, os, require_value, run_check, signal, start_cluster, time


def check_relay_report():
    stations = Station("A", {"shadow": True}), Station("B", {"shadow": True})
    breaker, tie = stations[0].switches["Q0"], stations[1].switches["TIE"]
    for station in stations:
        def move_after_delay(switch, target, move_switch=station.outstation.move_switch):
            time.sleep(1.5)
            move_switch(switch, target)
        station.outstation.move_switch = move_after_delay
    with start_cluster(stations) as cluster:
        commands = [(cluster.connect_scada(stations[0]), breaker, OPEN, breaker.command_address),
                    (cluster.connect_scada(stations[1]), tie, CLOSED, tie.synchronize_address)]
        time.sleep(5)
        for master, switch, target, address in commands:
            require_value(master.send_request(build_command(switch, target, True, address)), "a confirmed select")
        os.kill(cluster.find_leader()["pid"], signal.SIGKILL)
        time.sleep(3 if IS_CONTROL else 0.01)
        for master, switch, target, address in commands:
            require_value(master.send_request(build_command(switch, target, False, address)), "a confirmed execute")
        time.sleep(6)
        observations = {observation["device"]: (observation["cause"], observation["outcome"],
                                                [reason["code"] for reason in observation["reasons"]])
                        for observation in cluster.call_api("/v1/observations")["observations"]}
        alarms = cluster.list_alarm_codes()
        expected = {switch.id: ("RELAYED_COMMAND", "PERMITTED", []) for switch in (breaker, tie)}
        return observations != expected or "TRIP" in alarms, f"observations {observations}, alarms {alarms}"


run_check(check_relay_report)
