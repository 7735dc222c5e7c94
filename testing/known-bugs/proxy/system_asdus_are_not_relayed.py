"""proxy-18: types 100 to 103 must be relayed (X12, X11, X21).

At a shadow station the SCADA deactivates an interrogation, and interrogates with the private qualifier 64. The outstation
sends its clock spontaneously (type 103, cause 3).
--control: an activation with qualifier 22, and a spontaneous counter (type 15).
"""

from proxy_fixture import Asdu, CLOCK_SYNC, DEACT, IS_CONTROL, SPONTANEOUS, Station, build_interrogation, encode_time_tag, replace, run_check, start_cluster, time


def check_relay():
    station = Station("A", {"shadow": True})
    outstation = station.outstation
    if IS_CONTROL:
        requests, report = [build_interrogation(qualifier=22, originator=9)], Asdu(15, SPONTANEOUS, 1, ((400, bytes(5)),))
    else:
        requests = [replace(build_interrogation(originator=9), cause=DEACT), build_interrogation(qualifier=64, originator=9)]
        report = Asdu(CLOCK_SYNC, SPONTANEOUS, 1, ((0, encode_time_tag()),))
    with start_cluster([station]) as cluster:
        master = cluster.connect_scada(station)
        for request in requests:
            master.send_request(request)
        outstation.get_started_connections()[0].send_asdus(report)
        time.sleep(3)
        missing = [request for request in requests if request not in outstation.requests] + [report] * (report not in master.received)
        return bool(missing), f"ASDUs that were not relayed: {missing}"


run_check(check_relay)
