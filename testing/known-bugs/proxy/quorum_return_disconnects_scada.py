#!/usr/bin/env python3
"""proxy-24: the return of the quorum closes the working connection of a gateway that started without one (X13, X16).

Both gateways restart while two replicas are down. The SCADA connects and interrogates. Then the replicas return.
--control: the gateways do not restart.
"""

from proxy_fixture import IS_CONTROL, Station, connect_master, require_value, run_check, start_cluster, time


def check_quorum_return():
    stations = [Station(name) for name in "ABCD"]
    with start_cluster(stations) as cluster:
        for member in cluster.replicas[:2] + ([] if IS_CONTROL else cluster.gateways):
            cluster.stop_member(member)
        time.sleep(3)
        for gateway in [] if IS_CONTROL else cluster.gateways:
            cluster.start_member(gateway)
        masters = [require_value(connect_master(cluster.list_proxy_addresses(station), 60), "a proxy connection") for station in stations]
        require_value(all(master.interrogate_station() for master in masters), "relayed interrogations")
        time.sleep(4)
        require_value(not any(master.connection.is_closed for master in masters), "open SCADA connections")
        for replica in cluster.replicas[:2]:
            cluster.start_member(replica)
        time.sleep(10)
        for station in stations:
            cluster.wait_until_fresh(station)
        time.sleep(4)
        closed_count = sum(master.connection.is_closed for master in masters)
        return closed_count, f"the return of the quorum closed {closed_count} of {len(masters)} SCADA connections"


run_check(check_quorum_return)
