"""proxy-13: the gateway's polls must not revert an event at the SCADA (X11).

The outstation sends events at once, and answers interrogations from an image that lags by 1.5 s. A breaker trips, and
recloses after 1.2 s. A second master on a direct connection is the reference.
--control: the image does not lag.
"""

from proxy_fixture import CLOSED, IS_CONTROL, Master, OPEN, Outstation, Station, TAGGED_DOUBLE_POINT, require_value, run_check, start_cluster, threading, time

IMAGE_LAG_S = 0 if IS_CONTROL else 1.5


class LaggingOutstation(Outstation):
    def set_position(self, switch, position):
        threading.Timer(IMAGE_LAG_S, setattr, (switch, "position", position)).start()
        self.send_event(TAGGED_DOUBLE_POINT, switch.common_address, switch.address, position)


def check_position_sequence():
    station = Station("A", outstation=LaggingOutstation())
    breaker = station.switches["Q0"]
    with start_cluster([station]) as cluster:
        masters = Master(station.outstation.address), cluster.connect_scada(station)
        for master in masters:
            require_value(master.interrogate_station(), "a reply to the interrogation")
        time.sleep(1)
        station.outstation.set_position(breaker, OPEN)
        time.sleep(1.2)
        station.outstation.set_position(breaker, CLOSED)
        time.sleep(6)
        expected, actual = ([("OPEN" if element[0] == OPEN else "CLOSED", asdu.cause) for asdu in master.received
                             for address, element in asdu.objects if address == breaker.address] for master in masters)
        return actual != expected, f"(position, cause) of Q0: direct {expected}, through the proxy {actual}"


run_check(check_position_sequence)
