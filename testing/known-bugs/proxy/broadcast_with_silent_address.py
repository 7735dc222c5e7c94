"""proxy-3: one silent common address must not stop the healthy stations of the same outstation (X1, X11, X12, X14).

Stations A and B share an outstation, with common addresses 1 and 2. B stops answering. The SCADA reconnects once, and
sends a broadcast interrogation after each connect, which a direct connection answers for A at once.
--control: B keeps answering.
--addressed: B is silent, and the SCADA interrogates common address 1 instead of the broadcast address.
"""

from proxy_fixture import BROADCAST_ADDRESS, INTERROGATED, IS_CONTROL, Master, Station, build_interrogation, connect_master, log_message, require_value, run_check, start_cluster, start_thread, sys, time, wait_until

DURATION_S = 45


def check_silent_address():
    healthy = Station("A")
    failed = Station("B", outstation=healthy.outstation, common_address=2)
    outstation = healthy.outstation
    outstation.silent_common_addresses.add(2)
    direct_master = Master(outstation.address)
    require_value(direct_master.interrogate_station(BROADCAST_ADDRESS), "a reply to the broadcast on a direct connection")
    direct_master.connection.close()
    outstation.silent_common_addresses.clear()
    with start_cluster([healthy, failed]) as cluster:
        if not IS_CONTROL:
            outstation.silent_common_addresses.add(2)
        time.sleep(1)
        masters, end_time_s = [], time.monotonic() + DURATION_S

        def run_scada():
            while time.monotonic() < end_time_s - 3 and (master := connect_master(cluster.list_proxy_addresses(healthy))):
                masters.append(master)
                master.connection.send_asdus(build_interrogation(1 if "--addressed" in sys.argv else BROADCAST_ADDRESS))
                if wait_until(lambda: master.connection.is_closed, end_time_s - time.monotonic()):
                    log_message(f"the proxy closed the SCADA's connection, which had received {len(master.received)} ASDUs")

        start_thread(run_scada)
        statuses = []
        while time.monotonic() < end_time_s:
            statuses.append(cluster.get_link(healthy)["status"])
            time.sleep(0.2)
        fresh_percent = 100 * statuses.count("FRESH") // len(statuses)
        answered_count = sum(any(asdu.cause == INTERROGATED for asdu in master.received) for master in masters)
        require_value(masters, "a SCADA connection")
        return (fresh_percent < 70 or len(masters) > 2 or not answered_count,
                f"in {DURATION_S} s the SCADA needed {len(masters)} connection(s), of which {answered_count} got a reply to the "
                f"interrogation; healthy station A was fresh {fresh_percent}% of the time")


run_check(check_silent_address)
