"""TCP relays that partition a gateway from the replicas or the outstations, and an outstation that serves one master."""

import queue

from proxy_fixture import Outstation, SPONTANEOUS, STARTDT_ACT, json, socket, start_thread, suppress, time


class Relay:
    """Forwards connections to `target`. Direction 0 runs from the dialer to the target. A blocked direction retains its data."""

    def __init__(self, target):
        self.port, self.is_blocked, self.delays_s, self.streams = int(target.rsplit(":", 1)[1]), [False, False], [0, 0], []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            start_thread(self.serve_connection, self.listener.accept()[0])

    def serve_connection(self, client):
        if any(self.is_blocked):
            time.sleep(0.5)
            client.close()
            return
        try:
            server = socket.create_connection(("127.0.0.1", self.port))
        except OSError:
            client.close()
            return
        self.streams += [client, server]
        for direction, (source, target) in enumerate(((client, server), (server, client))):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.Queue()
            start_thread(self.read_chunks, source, chunks)
            start_thread(self.write_chunks, target, chunks, direction)

    @staticmethod
    def read_chunks(source, chunks):
        with suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.monotonic(), data))
        chunks.put((time.monotonic(), b""))

    def write_chunks(self, target, chunks, direction):
        with suppress(OSError):
            while True:
                arrival_s, data = chunks.get()
                while self.is_blocked[direction] or time.monotonic() < arrival_s + self.delays_s[direction]:
                    time.sleep(0.01)
                if not data:
                    target.shutdown(socket.SHUT_RDWR)
                    return
                target.sendall(data)

    def reset_connections(self):
        streams, self.streams = self.streams, []
        for stream in streams:
            with suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


def set_faults(relays, is_blocked=(False, False), delays_s=(0, 0)):
    for relay in relays:
        relay.is_blocked, relay.delays_s = list(is_blocked), list(delays_s)


def insert_relays(cluster, stations):
    """Restart the gateways behind relays, which are stored in each gateway's `replica_relays` and `station_relays`."""
    for gateway in cluster.gateways:
        cluster.stop_member(gateway)
    for gateway in cluster.gateways:
        path = cluster.get_configuration_path(gateway)
        configuration = json.loads(path.read_text())
        gateway["replica_relays"] = {replica: Relay(address) for replica, address in configuration["replicas"].items()}
        configuration["replicas"] = {replica: relay.address for replica, relay in gateway["replica_relays"].items()}
        gateway["station_relays"] = {}
        for entry in configuration["iec104"]["stations"]:
            relay = gateway["station_relays"][entry["station"]] = Relay(entry["address"])
            entry["address"] = relay.address
        path.write_text(json.dumps(configuration))
        cluster.start_member(gateway)
    time.sleep(3)
    for station in stations:
        cluster.wait_until_fresh(station)
    time.sleep(3)


class SingleMasterOutstation(Outstation):
    """A STARTDT stops the other connections, as in lib60870, or closes them if `closes_evicted`."""
    closes_evicted = False

    def handle_control(self, connection, code):
        with self.lock:
            for other in self.get_started_connections() if code == STARTDT_ACT else []:
                if other is not connection:
                    with other.condition:
                        self.buffered_events += [asdu for asdu in (*other.unacknowledged_asdus, *other.asdu_queue) if asdu.cause == SPONTANEOUS]
                        other.asdu_queue.clear()
                        other.unacknowledged_asdus.clear()
                    other.is_started = False
                    if self.closes_evicted:
                        other.close()
            super().handle_control(connection, code)

    def handle_asdu(self, connection, request):
        if connection.is_started:
            super().handle_asdu(connection, request)
        else:
            connection.close()
