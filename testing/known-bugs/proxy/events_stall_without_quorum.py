"""proxy-4: relaying must continue without a quorum, with a stop of at most t2 = 10 s (X13, X11).

Two of three replicas are killed. A breaker trips, and the outstation sends 60 protection signals behind the position
event. It answers every poll truthfully, in order behind its events. A second master on a direct connection is the reference.
--control: all replicas keep running.
"""

from proxy_fixture import IS_CONTROL, Master, OPEN, SPONTANEOUS, Station, TAGGED_SINGLE_POINT, log_message, require_value, run_check, start_cluster, sys, time, wait_until

SIGNAL_COUNT, MAX_DELAY_S = 60, 12


def check_event_delay():
    station = Station("A", {"shadow": True} if "--shadow" in sys.argv else {})
    outstation = station.outstation
    with start_cluster([station]) as cluster:
        master, direct_master = cluster.connect_scada(station), Master(outstation.address)
        require_value(master.interrogate_station(), "a reply to the interrogation")
        if not IS_CONTROL:
            for replica in cluster.replicas[:2]:
                cluster.stop_member(replica)
        time.sleep(6)
        require_value(master.interrogate_station(), "a reply to the second interrogation")
        trip_time_s = time.monotonic()
        with outstation.lock:
            outstation.set_position(station.switches["Q0"], OPEN)
            for index in range(SIGNAL_COUNT):
                outstation.send_event(TAGGED_SINGLE_POINT, 1, 20000 + index, 1)

        def list_delays(receiver):
            return [asdu.arrival_time_s - trip_time_s for asdu in receiver.received if asdu.cause == SPONTANEOUS]

        wait_until(lambda: len(list_delays(master)) > SIGNAL_COUNT or master.connection.is_closed, 75)
        require_value(wait_until(lambda: len(list_delays(direct_master)) > SIGNAL_COUNT, 2), "all events on the direct connection")
        delays = list_delays(master)
        log_message(f"arrival times through the proxy in s: {sorted({round(delay) for delay in delays})}")
        return (len(delays) <= SIGNAL_COUNT or max(delays) > MAX_DELAY_S,
                f"{len(delays)} of {SIGNAL_COUNT + 1} events arrived through the proxy, the last after {max(delays):.1f} s "
                f"(direct connection: {max(list_delays(direct_master)):.2f} s)")


run_check(check_event_delay)
