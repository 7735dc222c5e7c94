"""proxy-14: after a change of gateway, an older event must not follow a newer one at the SCADA (X11, X13).

There is no quorum. A breaker opens while the SCADA is absent, and the outstation's connection is reset. The SCADA starts the
other gateway, and sees the breaker close. After another reset it starts the first gateway again.
--control: all replicas keep running.
"""

from proxy_fixture import CLOSED, IS_CONTROL, OPEN, SPONTANEOUS, Station, connect_master, require_value, run_check, start_cluster, time


def check_event_order():
    station = Station("A")
    outstation, breaker = station.outstation, station.switches["Q0"]
    with start_cluster([station]) as cluster:
        first_address = cluster.find_active_gateway(station)["proxyAddresses"][station.id]
        second_address = next(address for address in cluster.list_proxy_addresses(station) if address != first_address)
        if not IS_CONTROL:
            for replica in cluster.replicas[:2]:
                cluster.stop_member(replica)
        time.sleep(6)
        outstation.set_position(breaker, OPEN)
        masters = []
        for address in second_address, first_address:
            time.sleep(3)
            for connection in outstation.get_started_connections():
                connection.close()
            masters.append(require_value(connect_master([address]), f"a started connection to {address}"))
            time.sleep(1)
            if address == second_address:
                outstation.set_position(breaker, CLOSED)
        events = ["OPEN" if asdu.element[0] == OPEN else "CLOSED" for master in masters for asdu in master.received
                  if asdu.cause == SPONTANEOUS]
        require_value("CLOSED" in events, "the event of the close")
        return events[-1] != "CLOSED", f"the breaker opened and then closed; the SCADA received the events {events}"


run_check(check_event_order)
