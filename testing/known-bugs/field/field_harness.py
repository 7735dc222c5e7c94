"""Shared fixture: a cluster of unchanged programs, an IEC 60870-5-104 RTU and a station-link station, all on loopback."""

import asyncio
import csv
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from collections import deque
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

IS_CONTROL = "--control" in sys.argv
NOMINAL_KV = 132
LOOP = asyncio.new_event_loop()
threading.Thread(target=LOOP.run_forever, daemon=True).start()


def run_on_loop(function, *arguments):
    """Run function on the event loop of the stations, and return its result."""
    async def call_function():
        result = function(*arguments)
        return await result if asyncio.iscoroutine(result) else result
    return asyncio.run_coroutine_threadsafe(call_function(), LOOP).result(30)


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def require_condition(condition, message):
    if not condition:
        raise RuntimeError(message)


def get_codes(decision):
    return [reason["code"] for reason in decision["reasons"]]


def run_script(main):
    """Run main, which returns (is_bug_shown, summary), and exit with 1, 0, or 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        is_bug_shown, summary = main()
        status, summary = int(bool(is_bug_shown)), ("BUG: " if is_bug_shown else "OK: ") + summary
    except BaseException as error:
        traceback.print_exc()
        status, summary = 2, f"SETUP FAILED: {error!r}"
    print(summary, flush=True)
    os._exit(status)


class DelayLine:
    """Runs callbacks in order, each after the delay that get_delay_s returned when it was added."""

    def __init__(self, get_delay_s):
        self.get_delay_s, self.queue = get_delay_s, deque()

    def add_callback(self, callback):
        delay_s = self.get_delay_s()
        if not self.queue and not delay_s:
            return callback()
        self.queue.append((LOOP.time() + delay_s, callback))
        if len(self.queue) == 1:
            LOOP.call_at(self.queue[0][0], self.run_first)

    def run_first(self):
        try:
            self.queue[0][1]()
        finally:
            self.queue.popleft()
            if self.queue:
                LOOP.call_at(self.queue[0][0], self.run_first)


class Bay:
    """The equipment of one station: source - Q1 (disconnector) - Q0 (breaker) - Q9 (disconnector) - Q8 (earth) and VT.

    The spare breakers B0, B1, ... lead from the source to empty nodes. Q9 and Q8 start open, all others closed.
    """

    def __init__(self, station_id, spare_count=2):
        self.id = station_id
        self.layout = {"Q1": ("DISCONNECTOR", (0, 1)), "Q0": ("BREAKER", (1, 2)), "Q9": ("DISCONNECTOR", (2, 3)),
                       "Q8": ("EARTHING_SWITCH", (3,))}
        self.layout |= {f"B{index}": ("BREAKER", (0, 4 + index)) for index in range(spare_count)}
        self.positions = {name: "OPEN" if name in ("Q9", "Q8") else "CLOSED" for name in self.layout}
        self.sensor_nodes = {"VT": 3, "VB": 0}
        self.voltages_kv = {"VT": 0.0, "VB": float(NOMINAL_KV)}
        self.travel_times_s = {name: 0.06 if kind == "BREAKER" else 1.0 for name, (kind, _) in self.layout.items()}
        self.operations = []  # (monotonic time, name, target) for each start of a drive.
        self.history = []  # (monotonic time, name, value) for each change.
        self.delays_s = {}  # The delay from the station to each gateway.
        self.cluster = None

    def get_id(self, name):
        return f"{self.id}.{name}"

    def build_network(self):
        nodes = [self.get_id(f"n{index}") for index in range(len(self.layout))]
        return {"stations": [{"id": self.id}], "lines": [], "transformers": [], "loads": [],
                "nodes": [{"id": node, "station": self.id, "nominalKv": NOMINAL_KV} for node in nodes],
                "switches": [{"id": self.get_id(name), "station": self.id, "kind": kind,
                              "normalPosition": "OPEN" if name in ("Q9", "Q8") else "CLOSED"}
                             | {key: nodes[index] for key, index in zip(("node1", "node2"), indices)}
                             for name, (kind, indices) in self.layout.items()],
                "sources": [{"id": self.get_id("G"), "node": nodes[0]}],
                "voltageSensors": [{"id": self.get_id(name), "node": nodes[index]} for name, index in self.sensor_nodes.items()]}

    def start_noise(self, name, period_s):
        """Report sensor name every period_s with up to 0.5% of noise, while its voltage is not 0."""
        def send_noise():
            if self.voltages_kv[name]:
                self.report_voltage(name, self.voltages_kv[name] * random.uniform(0.995, 1.005))
            LOOP.call_later(period_s, send_noise)
        LOOP.call_soon_threadsafe(send_noise)

    def set_voltage(self, name, kv):
        self.voltages_kv[name] = kv
        self.history.append((time.monotonic(), name, kv))
        self.report_voltage(name, kv)

    def get_reading(self, name):
        return self.cluster.call_api(f"/v1/points/{self.get_id(name)}")["reading"]

    def get_link(self):
        return self.cluster.get_links()[self.id]

    def submit_command(self, name, action, **fields):
        return self.cluster.call_api("/v1/commands", {"device": self.get_id(name), "action": action} | fields)

    def require_permit(self, name, action, **fields):
        decision = self.submit_command(name, action, **fields)
        require_condition(decision["permit"], f"{action} {self.get_id(name)} was refused with {get_codes(decision)}")
        return decision["permit"]["id"]


# ---------------------------------------------------------------------------------------------------- IEC 60870-5-104

DOUBLE_STATES = {"INTERMEDIATE": 0, "OPEN": 1, "CLOSED": 2}
CYCLIC, SPONTANEOUS, INITIALIZED, REQUESTED, ACT, ACTCON, DEACT, DEACTCON, ACTTERM = 1, 3, 4, 5, 6, 7, 8, 9, 10
NEGATIVE, SELECT, OVERFLOW_ADDRESS = 0x40, 0x80, 9000


def encode_asdu(type_id, cause, common_address, objects):
    return struct.pack("<4BH", type_id, len(objects), cause, 0, common_address) + b"".join(
        address.to_bytes(3, "little") + element for address, element in objects)


def mirror_asdu(asdu, cause):
    return asdu[:2] + bytes([cause]) + asdu[3:]


class RtuConnection(asyncio.Protocol):
    """The controlled end of one connection, with k = Rtu.window_size and t1 = 15 s."""

    def __init__(self, rtu):
        self.rtu, self.buffer, self.queue, self.unacknowledged = rtu, b"", deque(), deque()
        self.send_sequence = self.receive_sequence = 0
        self.is_started = self.is_closed = False
        self.cached_gateway, self.is_identified = None, False
        self.output = DelayLine(lambda: rtu.delays_s.get(self.get_gateway(), 0) if rtu.delays_s else 0)

    def connection_made(self, transport):
        self.transport = transport
        self.rtu.connections.append(self)
        self.check_timeout()

    def get_gateway(self):
        if not self.cached_gateway and self.rtu.cluster and not self.is_identified:
            self.is_identified = True
            self.cached_gateway = self.rtu.cluster.find_gateway(
                self.transport.get_extra_info("peername")[1], self.transport.get_extra_info("sockname")[1])
        return self.cached_gateway

    def is_blocked(self):
        return self.rtu.is_down or (self.rtu.blocked_gateways and self.get_gateway() in self.rtu.blocked_gateways)

    def connection_lost(self, error):
        self.close_connection()

    def close_connection(self):
        if not self.is_closed:
            self.is_closed, self.is_started = True, False
            self.rtu.connections.remove(self)
            self.rtu.retain_events(self, [asdu for _, asdu in self.unacknowledged] + list(self.queue))
            self.transport.close()

    def check_timeout(self):
        if self.unacknowledged and LOOP.time() - self.unacknowledged[0][0] > 15:
            self.close_connection()
        if not self.is_closed:
            LOOP.call_later(0.5, self.check_timeout)

    def send_frame(self, payload):
        def write_frame():
            if not self.is_closed and not self.is_blocked():
                self.transport.write(bytes([0x68, len(payload)]) + payload)
        self.output.add_callback(write_frame)

    def send_asdu(self, asdu):
        self.queue.append(asdu)
        self.flush_queue()

    def flush_queue(self):
        while self.is_started and self.queue and len(self.unacknowledged) < self.rtu.window_size:
            asdu = self.queue.popleft()
            self.unacknowledged.append((LOOP.time(), asdu))
            self.send_frame(struct.pack("<HH", self.send_sequence << 1, self.receive_sequence << 1) + asdu)
            self.send_sequence = (self.send_sequence + 1) % 32768

    def data_received(self, data):
        if self.is_blocked():
            return
        self.buffer += data
        while len(self.buffer) >= 2 and len(self.buffer) >= 2 + self.buffer[1] and not self.is_closed:
            payload, self.buffer = self.buffer[2:2 + self.buffer[1]], self.buffer[2 + self.buffer[1]:]
            if payload[0] == 0x43:
                self.send_frame(b"\x83\0\0\0")
            elif payload[0] == 0x07:
                self.send_frame(b"\x0b\0\0\0")
                self.is_started = True
                self.rtu.handle_start(self)
            elif payload[0] & 3 != 3:
                remaining_count = (self.send_sequence - (struct.unpack_from("<H", payload, 2)[0] >> 1)) % 32768
                while len(self.unacknowledged) > remaining_count:
                    self.unacknowledged.popleft()
                if not payload[0] & 1:
                    self.receive_sequence = (self.receive_sequence + 1) % 32768
                    self.send_frame(struct.pack("<HH", 1, self.receive_sequence << 1))
                    self.rtu.handle_asdu(self, payload[4:])
                self.flush_queue()


class Rtu(Bay):
    """A select-before-operate RTU. It builds each reply when the poll arrives, reports each change as an event on every
    started connection, and drops a selection after 2 s. With buffers_events, it keeps the unacknowledged events of each
    master, or of all masters if singleActiveConnection is set, and repeats them after STARTDT."""

    def __init__(self, station_id, settings=None, spare_count=2, buffers_events=False):
        super().__init__(station_id, spare_count)
        self.settings, self.buffers_events, self.window_size = settings or {}, buffers_events, 12
        self.point_types = {name: "double" for name in self.layout}
        self.addresses = {name: 1001 + index for index, name in enumerate([*self.layout, *self.sensor_nodes])}
        self.common_address, self.connections, self.event_buffers, self.requests = 1, [], {}, []
        self.blocked_gateways, self.is_down, self.is_initializing = set(), False, False
        self.selection, self.moving, self.stuck, self.rejects_commands = None, set(), set(), False
        server = run_on_loop(LOOP.create_server, lambda: RtuConnection(self), "127.0.0.1", 0)
        self.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    def build_rows(self):
        common = {"station": self.id, "common_address": self.common_address}
        return [common | {"point": self.get_id(name), "address": address}
                | ({"type": self.point_types[name], "command_address": address + 4000,
                    "open_address": address + 1000 if self.point_types[name] == "single_pair" else ""}
                   if name in self.layout else {"type": "float", "kv_per_unit": 1})
                for name, address in self.addresses.items()] + [
            common | {"point": "event buffer", "type": "overflow", "address": OVERFLOW_ADDRESS}]

    def encode_switch(self, name):
        """Return the (type id, address, element) of each monitored object of switch name."""
        position, address, point_type = self.positions[name], self.addresses[name], self.point_types[name]
        closed_contact, open_contact = bytes([position == "CLOSED"]), bytes([position == "OPEN"])
        return {"double": [(3, address, bytes([DOUBLE_STATES[position]]))], "single": [(1, address, closed_contact)],
                "single_inverted": [(1, address, open_contact)],
                "single_pair": [(1, address, closed_contact), (1, address + 1000, open_contact)]}[point_type]

    def get_buffer_key(self, connection):
        return "shared" if self.settings.get("singleActiveConnection") else connection.get_gateway()

    def retain_events(self, connection, asdus):
        if self.buffers_events and self.cluster:
            self.event_buffers.setdefault(self.get_buffer_key(connection), []).extend(
                asdu for asdu in asdus if asdu[2] == SPONTANEOUS)

    def send_event(self, type_id, address, element):
        asdu = encode_asdu(type_id, SPONTANEOUS, self.common_address, [(address, element)])
        started = [connection for connection in self.connections if connection.is_started]
        for connection in started:
            connection.send_asdu(asdu)
        if self.buffers_events:
            keys = {"shared"} if self.settings.get("singleActiveConnection") else {"g1", "g2"}
            for key in keys - set(map(self.get_buffer_key, started)):
                self.event_buffers.setdefault(key, []).append(asdu)

    def set_position(self, name, position):
        previous_objects = self.encode_switch(name)
        self.positions[name] = position
        self.history.append((time.monotonic(), name, position))
        for monitored_object in self.encode_switch(name):
            if monitored_object not in previous_objects:
                self.send_event(*monitored_object)

    def report_voltage(self, name, kv):
        self.send_event(13, self.addresses[name], struct.pack("<fB", kv, 0))

    def close_connections(self, gateway=None):
        for connection in list(self.connections):
            if gateway in (None, connection.get_gateway()):
                connection.close_connection()

    def handle_start(self, connection):
        for other in list(self.connections):
            if other is not connection and other.is_started and (
                    self.settings.get("singleActiveConnection")
                    or (self.buffers_events and self.cluster and other.get_gateway() == connection.get_gateway())):
                other.close_connection()
        if self.is_initializing:
            connection.send_asdu(encode_asdu(70, INITIALIZED, self.common_address, [(0, b"\0")]))
        if self.buffers_events:
            for asdu in self.event_buffers.pop(self.get_buffer_key(connection), []):
                connection.send_asdu(asdu)

    def handle_asdu(self, connection, asdu):
        self.requests.append((time.monotonic(), connection, asdu))
        if asdu[0] == 100:
            self.handle_interrogation(connection, asdu)
        elif asdu[0] in (46, 59):
            self.handle_command(connection, asdu)
        else:
            connection.send_asdu(mirror_asdu(asdu, ACTCON if asdu[0] == 103 else 44 | NEGATIVE))

    def build_image(self):
        return [monitored_object for name in self.layout for monitored_object in self.encode_switch(name)] + [
            (13, self.addresses[name], struct.pack("<fB", kv, 0)) for name, kv in self.voltages_kv.items()]

    def handle_interrogation(self, connection, asdu):
        image = self.build_image()
        connection.send_asdu(mirror_asdu(asdu, ACTCON))
        for type_id in (1, 3, 13):
            objects = [(address, element) for object_type, address, element in image if object_type == type_id]
            for offset in range(0, len(objects), 30):
                connection.send_asdu(encode_asdu(type_id, asdu[9], self.common_address, objects[offset:offset + 30]))
        if self.settings.get("interrogationTermination", True):
            connection.send_asdu(mirror_asdu(asdu, ACTTERM))

    def handle_command(self, connection, asdu):
        address = int.from_bytes(asdu[6:9], "little") - 4000
        name = next(name for name in self.layout if self.addresses[name] == address)
        target = "CLOSED" if asdu[9] & 3 == 2 else "OPEN"
        selection, self.selection = self.selection, None
        if asdu[2] == DEACT:
            connection.send_asdu(mirror_asdu(asdu, DEACTCON))
        elif self.rejects_commands or name in self.moving:
            connection.send_asdu(mirror_asdu(asdu, ACTCON | NEGATIVE))
        elif asdu[9] & SELECT:
            self.selection = (connection, name, target), LOOP.time() + 2
            connection.send_asdu(mirror_asdu(asdu, ACTCON))
        elif selection and selection[0] == (connection, name, target) and LOOP.time() < selection[1]:
            connection.send_asdu(mirror_asdu(asdu, ACTCON))
            self.operations.append((time.monotonic(), name, target))
            self.move_switch(name, target, lambda: connection.send_asdu(mirror_asdu(asdu, ACTTERM)))
        else:
            connection.send_asdu(mirror_asdu(asdu, ACTCON | NEGATIVE))

    def move_switch(self, name, target, handle_end=lambda: None):
        def finish_travel():
            self.moving.discard(name)
            if name not in self.stuck:
                self.set_position(name, target)
            handle_end()
        self.moving.add(name)
        if name not in self.stuck:
            self.set_position(name, "INTERMEDIATE")
        LOOP.call_later(self.travel_times_s[name], finish_travel)


# ------------------------------------------------------------------------------------------------------- Station link

SWITCH_STATES = {"BAD_QUALITY": 0, "OPEN": 1, "CLOSED": 2, "INTERMEDIATE": 3}
UNKNOWN, ACCEPTED, FINISHED, NOT_EXECUTED = range(4)


def encode_varint(value):
    value, data = value & (1 << 64) - 1, b""
    while value > 127:
        data, value = data + bytes([value & 127 | 128]), value >> 7
    return data + bytes([value])


def encode_field(number, value):
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    value = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_zigzag(value):
    return value << 1 ^ value >> 31


def decode_message(data):
    fields, offset = {}, 0

    def read_varint():
        nonlocal offset
        value = shift = 0
        while True:
            byte, offset = data[offset], offset + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value - (1 << 64) if value >> 63 else value
    while offset < len(data):
        key = read_varint()
        if key & 7 == 0:
            fields[key >> 3] = read_varint()
        else:
            length = 8 if key & 7 == 1 else read_varint()
            fields[key >> 3], offset = data[offset:offset + length], offset + length
    return fields


class StationLink:
    def __init__(self, station, gateway, writer):
        self.writer, self.is_subscribed = writer, False
        self.output = DelayLine(lambda: station.delays_s.get(gateway, 0))

    def send_message(self, number, body):
        message = encode_field(number, body)
        self.output.add_callback(
            lambda: self.writer.is_closing() or self.writer.write(struct.pack(">I", len(message)) + message))


class LinkStation(Bay):
    """A station that follows station_link.proto: one stream on both links, echoes behind events, the five command rules."""

    def __init__(self, station_id, spare_count=2):
        super().__init__(station_id, spare_count)
        self.point_names = [*self.layout, *self.sensor_nodes]
        self.links, self.errors, self.incarnation, self.blocked_gateways, self.tasks = {}, [], 0, set(), []
        self.finish_delay_s = 0  # From the update with the end position to FINISHED.
        self.reset_epoch()

    def reset_epoch(self):
        self.epoch, self.sequence, self.records = os.urandom(8), 0, {}
        self.clock_origin_s = time.monotonic() - random.uniform(-1e6, 1e6)

    def get_clock_ms(self):
        return int((time.monotonic() - self.clock_origin_s) * 1000)

    def start_links(self):
        tls_directory = self.cluster.data_directory / "field" / "tls"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(tls_directory / "ca.pem")
        context.load_cert_chain(tls_directory / f"station-{self.id}.pem", tls_directory / f"station-{self.id}.key")
        for gateway in self.cluster.gateway_ids:
            address = self.cluster.read_configuration(gateway)["stationAddress"]
            self.tasks.append(LOOP.create_task(self.dial_gateway(gateway, int(address.rsplit(":")[1]), context)))

    async def dial_gateway(self, gateway, port, context):
        while self.cluster.is_running:
            if gateway not in self.blocked_gateways:
                with suppress(OSError, EOFError, asyncio.TimeoutError):
                    reader, writer = await asyncio.wait_for(asyncio.open_connection("127.0.0.1", port, ssl=context), 5)
                    link = self.links[gateway] = StationLink(self, gateway, writer)
                    try:
                        while True:
                            header = await asyncio.wait_for(reader.readexactly(4), 5 if link.is_subscribed else None)
                            (number, body), = decode_message(await reader.readexactly(struct.unpack(">I", header)[0])).items()
                            self.handle_message(link, number, decode_message(body))
                    finally:
                        del self.links[gateway]
                        writer.transport.abort()
            await asyncio.sleep(0.2)

    def close_connections(self, gateway=None):
        for name, link in self.links.items():
            if gateway in (None, name):
                link.is_subscribed = False
                link.writer.transport.abort()

    def handle_message(self, link, number, fields):
        if number == 1:
            self.incarnation, link.is_subscribed = max(self.incarnation, fields.get(2, 0)), True
            link.send_message(1, self.encode_snapshot())
        elif number == 2 and link.is_subscribed:
            link.send_message(3, encode_field(1, fields[1]) + encode_field(2, self.sequence) + encode_field(3, self.get_clock_ms()))
        elif number == 3:
            self.handle_command(fields)
        elif number == 4:
            self.errors.append(fields[1].decode())

    def encode_snapshot(self):
        body = b"\x09" + self.epoch + encode_field(2, self.sequence) + encode_field(3, self.incarnation)
        for name in self.point_names:
            is_sensor = name in self.voltages_kv
            value = round(self.voltages_kv[name] * 1000) if is_sensor else SWITCH_STATES[self.positions[name]]
            body += encode_field(4, encode_field(1, self.get_id(name)) + encode_field(2, is_sensor) + encode_field(3, encode_zigzag(value)))
        records = list(self.records.values())
        listed = [record for record in records if record[0] == ACCEPTED] + [record for record in records if record[0] != ACCEPTED][-64:]
        return body + b"".join(encode_field(5, update) for _, update in listed)

    def send_to_links(self, number, body):
        for link in self.links.values():
            if link.is_subscribed:
                link.send_message(number, body)

    def send_snapshot(self):
        self.send_to_links(1, self.encode_snapshot())

    def send_update(self, name, value):
        if name in self.point_names:
            self.sequence += 1
            self.send_to_links(2, encode_field(1, self.sequence) + encode_field(2, self.point_names.index(name))
                               + encode_field(3, encode_zigzag(value)))

    def set_position(self, name, position):
        self.positions[name] = position
        self.history.append((time.monotonic(), name, position))
        self.send_update(name, SWITCH_STATES[position])

    def report_voltage(self, name, kv):
        self.send_update(name, round(kv * 1000))

    def send_command_update(self, permit_id, device, state, is_recorded=True):
        self.sequence += 1
        update = encode_field(1, self.sequence) + encode_field(2, permit_id) + encode_field(3, device) + encode_field(4, state)
        if is_recorded:
            self.records[permit_id] = state, update
        self.send_to_links(4, update)

    def handle_command(self, fields):
        permit_id, device = fields[1].decode(), fields[5].decode()
        name, target = device.split(".", 1)[1], "CLOSED" if fields[6] == 2 else "OPEN"
        if fields.get(3, bytes(8)) != self.epoch:
            self.send_command_update(permit_id, device, UNKNOWN, is_recorded=False)
        elif permit_id in self.records:
            self.send_command_update(permit_id, device, self.records[permit_id][0])
        elif fields.get(2, 0) != self.incarnation or self.get_clock_ms() > fields.get(4, 0):
            self.send_command_update(permit_id, device, NOT_EXECUTED)
        else:
            self.send_command_update(permit_id, device, ACCEPTED)
            self.operations.append((time.monotonic(), name, target))
            self.set_position(name, "INTERMEDIATE")
            LOOP.call_later(self.travel_times_s[name], self.set_position, name, target)
            LOOP.call_later(self.travel_times_s[name] + self.finish_delay_s + 0.001,
                            lambda: permit_id in self.records and self.send_command_update(permit_id, device, FINISHED))


# ------------------------------------------------------------------------------------------------------------ Cluster

def build_model(stations):
    networks = [station.build_network() for station in stations]
    return {"format": 1} | {key: [element for network in networks for element in network[key]] for key in networks[0]}


class Cluster:
    """Runs `interlock up`. An Rtu is an external station. A LinkStation replaces the simulator, and a Bay is simulated."""

    def __init__(self, stations, *options, model=None):
        self.stations, self.options, self.model = stations, list(options), model or build_model(stations)
        self.processes, self.local, self.is_running, self.replica_index = [], threading.local(), True, 0
        self.gateways_by_ports = {}

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="field-"))
        self.data_directory = self.directory / "data"
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_running = False
        for process in self.processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.directory)
        else:
            time.sleep(0.3)
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, log_name, *arguments):
        self.processes.append(subprocess.Popen([os.environ["INTERLOCK"], *map(str, arguments)], start_new_session=True,
                                               stdout=(self.directory / log_name).open("a"), stderr=subprocess.STDOUT))
        return self.processes[-1]

    def start_cluster(self):
        (self.directory / "model.json").write_text(json.dumps(self.model))
        rtus = [station for station in self.stations if isinstance(station, Rtu)]
        if rtus:
            with (self.directory / "points.csv").open("w", newline="") as file:
                writer = csv.DictWriter(file, ["station", "point", "type", "common_address", "address", "open_address",
                                               "kv_per_unit", "command_address", "synchronize_address"])
                writer.writeheader()
                writer.writerows(row for rtu in rtus for row in rtu.build_rows())
            (self.directory / "iec104.json").write_text(json.dumps({"pointList": "points.csv", "stations": [
                {"station": rtu.id, "address": rtu.address, "plaintext": True, "requireVerified": False} | rtu.settings
                for rtu in rtus]}))
            self.options += ["--iec104-config", self.directory / "iec104.json"]
        process = self.start_process("up.log", "up", "--model", self.directory / "model.json", "--directory",
                                     self.data_directory, *self.options)
        path = self.data_directory / "cluster.json"
        wait_until(lambda: path.exists() or process.poll() is not None, 120)
        require_condition(path.exists(), f"up wrote no cluster.json: {(self.directory / 'up.log').read_text()[-600:]}")
        self.description = json.loads(path.read_text())
        self.gateway_ids = [gateway["id"] for gateway in self.description["gateways"]]
        self.pids = {member["id"]: member["pid"] for member in self.description["replicas"] + self.description["gateways"]}
        for station in self.stations:
            station.cluster = self
        link_stations = [station for station in self.stations if isinstance(station, LinkStation)]
        if link_stations:
            self.stop_simulator(process.pid)
            wait_until(lambda: not any(station.get_link()["gateways"] for station in link_stations), 10)
            for station in link_stations:
                run_on_loop(station.start_links)
        self.wait_for_links()
        for rtu in rtus:
            run_on_loop(lambda: [connection.get_gateway() for connection in rtu.connections])

    @staticmethod
    def stop_simulator(parent_pid):
        for path in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                is_child = int((path / "stat").read_text().rsplit(")", 1)[1].split()[1]) == parent_pid
                if is_child and b"\0simulate\0" in (path / "cmdline").read_bytes():
                    os.kill(int(path.name), signal.SIGKILL)

    def wait_for_links(self):
        def is_ready():
            return all(link["status"] == "FRESH" and len(link["gateways"]) == len(self.gateway_ids)
                       for link in self.get_links().values())
        require_condition(wait_until(is_ready, 40), f"not all stations are fresh and linked: {self.get_links()}")
        time.sleep(1.5)

    def get_configuration_path(self, member):
        return self.data_directory / member / ("gateway.json" if member[0] == "g" else "replica.json")

    def read_configuration(self, member):
        return json.loads(self.get_configuration_path(member).read_text())

    def send_signal(self, member, signal_number):
        os.kill(self.pids[member], signal_number)

    def start_member(self, member):
        self.pids[member] = self.start_process(f"{member}.log", "gateway" if member[0] == "g" else "replica", "--config",
                                               self.get_configuration_path(member)).pid

    def find_gateway(self, local_port, remote_port):
        """Return the id of the gateway that owns the loopback connection with these ports, or None."""
        if (local_port, remote_port) not in self.gateways_by_ports:
            self.gateways_by_ports = self.map_connections()
        return self.gateways_by_ports.pop((local_port, remote_port), None)

    def map_connections(self):
        gateways_by_socket, gateways_by_ports = {}, {}
        for gateway in self.gateway_ids:
            with suppress(OSError):
                for path in Path(f"/proc/{self.pids[gateway]}/fd").iterdir():
                    with suppress(OSError):
                        gateways_by_socket[os.readlink(path)] = gateway
        for name in ("tcp", "tcp6"):
            with suppress(OSError):
                for row in map(str.split, Path("/proc/net", name).read_text().splitlines()[1:]):
                    if gateway := gateways_by_socket.get(f"socket:[{row[9]}]"):
                        gateways_by_ports[int(row[1][-4:], 16), int(row[2][-4:], 16)] = gateway
        return gateways_by_ports

    def send_request(self, replica_index, method, path, body=None, user="operator1", timeout_s=3):
        connections = self.local.__dict__.setdefault("connections", {})
        address = urlsplit(self.description["replicas"][replica_index]["url"]).netloc
        connection = connections.setdefault(address, http.client.HTTPConnection(address, timeout=timeout_s))
        try:
            connection.request(method, path, None if body is None else json.dumps(body).encode(), {
                "Authorization": f"Bearer {self.description['users'][user]['token']}", "Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")
        except (OSError, http.client.HTTPException) as error:
            connections.pop(address).close()
            return 503, str(error)

    def call_api(self, path, body=None, user="operator1", method=None):
        """Send a request, and retry it on the next replica after status 429 or 503 for 15 s."""
        if body is not None and not path.startswith(("/v1/model", "/v1/what-if")):
            body = {"requestId": str(uuid.uuid4())} | body
        deadline, index = time.monotonic() + 15, self.replica_index
        while True:
            status, reply = self.send_request(index, method or ("GET" if body is None else "POST"), path, body, user)
            if status not in (429, 503) or time.monotonic() > deadline:
                require_condition(status < 300, f"{path} returned status {status}: {reply}")
                self.replica_index = index
                return reply
            index = (index + 1) % len(self.description["replicas"])
            time.sleep(0.01)

    def call_simulator(self, method, path, body=None):
        connection = http.client.HTTPConnection(urlsplit(self.description["simulatorUrl"]).netloc, timeout=5)
        connection.request(method, path, None if body is None else json.dumps(body),
                           {"Authorization": f"Bearer {self.description['simulatorToken']}"})
        response = connection.getresponse()
        require_condition(response.status < 300, f"simulator {path} returned status {response.status}")
        return json.loads(response.read() or "null")

    def find_leader(self):
        for index, replica in enumerate(self.description["replicas"]):
            status, reply = self.send_request(index, "GET", "/v1/status")
            if status == 200 and reply["role"] == "LEADER":
                return replica["id"]

    def get_links(self):
        return {link["station"]: link for link in self.call_api("/v1/links")}

    def get_permit(self, permit_id):
        return self.call_api(f"/v1/permits/{permit_id}")

    def dispatch_permit(self, permit_id):
        return self.call_api(f"/v1/permits/{permit_id}/dispatch", {})

    def cancel_permit(self, permit_id):
        return self.call_api(f"/v1/permits/{permit_id}", method="DELETE")

    def release_permit(self, permit_id):
        for user in ("operator1", "operator2"):
            self.call_api(f"/v1/permits/{permit_id}/release", {"justification": "test", "driveDisabled": True}, user)

    def set_threshold(self, percent):
        change = self.call_api("/v1/changes", {"action": {"type": "setLiveVoltage", "liveVoltagePercent": percent},
                                               "justification": "test"}, "admin1")
        self.call_api(f"/v1/changes/{change['id']}/approve", {}, "admin2")

    def activate_model(self, model):
        change = self.call_api(f"/v1/model?justification=test&requestId={uuid.uuid4()}", model, "admin1")
        self.call_api(f"/v1/changes/{change['id']}/approve", {}, "admin2")
