#!/usr/bin/env python3
"""field-20: at an RTU that keeps only its newest TCP connection, the two gateways evict each other without end (X15, X1, S11).

--control: the RTU refuses a second connection instead.
"""

from proxy_fixture import IS_CONTROL, Outstation, Station, run_check, start_cluster, time, wait_until


class SingleSocketOutstation(Outstation):
    def serve_connection(self, stream):
        open_connections = [connection for connection in self.connections if not connection.is_closed]
        if IS_CONTROL and open_connections:
            stream.close()
            return
        for connection in open_connections:
            connection.close()
        super().serve_connection(stream)


def check_evictions():
    station = Station("A", {"singleActiveConnection": True}, SingleSocketOutstation())
    with start_cluster([station], fresh_stations=[]) as cluster:
        time.sleep(8)
        deadline, disconnection_count = time.monotonic() + 30, 0
        while time.monotonic() < deadline:
            master = cluster.connect_scada(station)
            disconnection_count += wait_until(lambda: master.connection.is_closed, deadline - time.monotonic())
        return disconnection_count > 2, (f"the SCADA was disconnected {disconnection_count} times in 30 s; "
                                         f"alarms {cluster.list_alarm_codes()}; link {cluster.get_link(station)}")


run_check(check_evictions)
