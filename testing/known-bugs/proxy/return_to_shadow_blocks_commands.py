"""proxy-7: while a station goes back to shadow mode, the SCADA must still be able to open a breaker (X21, X6, B19).

As docs/pilot.md says, `shadow` is set again and the gateways are restarted one at a time. Between the two restarts the
SCADA opens a breaker.
--control: the same restart without setting `shadow`.
"""

from proxy_fixture import IS_CONTROL, OPEN, Station, describe_decision, json, log_message, run_check, signal, start_cluster, time


def check_return_to_shadow():
    station = Station("A")
    breaker = station.switches["Q0"]
    with start_cluster([station]) as cluster:
        gateway = cluster.gateways[0]
        if not IS_CONTROL:
            path = cluster.get_configuration_path(gateway)
            configuration = json.loads(path.read_text())
            configuration["iec104"]["stations"][0]["shadow"] = True
            path.write_text(json.dumps(configuration))
        cluster.stop_member(gateway, signal.SIGTERM)
        cluster.wait_until_fresh(station, 1)
        cluster.start_member(gateway)
        cluster.wait_until_fresh(station)
        time.sleep(10)
        is_shadow = cluster.call_api("/v1/commissioning/A")["shadow"]
        results = cluster.connect_scada(station).operate_switch(breaker, OPEN)
        log_message(f"shadow = {is_shadow}; select, execute and termination: {results}")
        if breaker.position == OPEN:
            return False, "the SCADA opened the breaker"
        scada_decision = cluster.list_decisions()[-1]
        api_decision = cluster.submit_command(breaker, "OPEN", dispatch=True)
        return True, (f"nobody can open the breaker: the SCADA gets {describe_decision(scada_decision)}, "
                      f"and the API gets {describe_decision(api_decision)}")


run_check(check_return_to_shadow)
