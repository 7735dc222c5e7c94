#!/usr/bin/env python3
"""proxy-23: while the active gateway's link to the replicas is slow, the station stays stale and the healthy standby never starts (S1, X16, B19).

The link from the active gateway to the replicas has a queueing delay of 2.3 s. --control blocks that link completely.
"""

from partition_fixture import SingleMasterOutstation, insert_relays, set_faults
from proxy_fixture import CLOSED, IS_CONTROL, Master, OPEN, Station, describe_decision, run_check, start_cluster, time


def check_takeover():
    station = Station("A", outstation=SingleMasterOutstation())
    for name in ("B0", "B1"):
        station.switches[name].position = CLOSED
    with start_cluster([station]) as cluster:
        insert_relays(cluster, [station])
        gateway = cluster.find_active_gateway(station)
        for step in range(1, 24):
            set_faults(gateway["replica_relays"].values(), (IS_CONTROL, IS_CONTROL), (step / 10, 0))
            time.sleep(0.2)
        time.sleep(15)
        link = cluster.get_link(station)
        master = Master(cluster.find_active_gateway(station)["proxyAddresses"]["A"])
        results = master.operate_switch(station.switches["B0"], OPEN)
        decision = cluster.submit_command(station.switches["B1"], "OPEN", dispatch=True)
        time.sleep(6)
        permit = cluster.call_api(f"/v1/permits/{decision['permit']['id']}") if decision.get("permit") else {}
        return link["status"] != "FRESH" and results != [True] * 3, (
            f"15 s after the fault of {gateway['id']} the station is {link['status']} with activeGateway {link.get('activeGateway')}; "
            f"the SCADA's opening gets {results}; API: {describe_decision(decision)}, then {permit.get('state')} ({permit.get('detail')}); "
            f"{len(station.outstation.pulses)} of 2 breakers opened; alarms {[alarm['code'] for alarm in cluster.call_api('/v1/alarm-summary')]}")


run_check(check_takeover)
