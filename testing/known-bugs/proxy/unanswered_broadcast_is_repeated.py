"""proxy-12: after an unanswered broadcast interrogation, the next connection must address each common address (X12).

The outstation ignores the broadcast address. The SCADA sends a broadcast interrogation after each connect.
--control: the cluster has one gateway.
"""

from proxy_fixture import BROADCAST_ADDRESS, IS_CONTROL, Station, log_message, run_check, start_cluster


def check_broadcast_fallback():
    station = Station("A")
    station.outstation.silent_common_addresses.add(BROADCAST_ADDRESS)
    with start_cluster([station], "--gateways", "1" if IS_CONTROL else "2") as cluster:
        for connection_count in range(1, 9):
            master = cluster.connect_scada(station)
            if is_answered := master.interrogate_station(BROADCAST_ADDRESS, 15):
                break
            log_message(f"connection {connection_count} to {master.address} got no reply; closed = {master.connection.is_closed}")
            master.connection.close()
        return connection_count > 2, f"connection {connection_count} was the {'first with' if is_answered else 'last without'} a reply"


run_check(check_broadcast_fallback)
