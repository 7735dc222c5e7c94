#!/usr/bin/env python3
"""api-18: the CLI reports a definite rejection while its hedged first attempt is in flight, and that attempt takes effect later (A4, A23, A24).

`tags add DO_NOT_OPERATE` runs while the switch has a dispatched command. The route to the first replica stalls, so the client
tries the second, which returns 409. The route recovers after the command has ended. --control: no route stalls.
"""

from partition_fixture import Relay
from proxy_fixture import INTERMEDIATE, IS_CONTROL, OPEN, Outstation, Station, os, require_value, run_check, start_cluster, subprocess, suppress, threading, time, wait_until

drive_event, recovery_event, first_attempt_lock = threading.Event(), threading.Event(), threading.Lock()


class SlowOutstation(Outstation):
    def run_command(self, connection, request, switch, target):
        self.set_position(switch, INTERMEDIATE)
        drive_event.wait()
        super().run_command(connection, request, switch, target)


class StallingRelay(Relay):
    @staticmethod
    def read_chunks(source, chunks):
        with suppress(OSError):
            while data := source.recv(65536):
                is_stalled = b"DO_NOT_OPERATE" in data and not IS_CONTROL and first_attempt_lock.acquire(blocking=False)
                if is_stalled:
                    recovery_event.wait()
                chunks.put((time.monotonic(), data))
        chunks.put((time.monotonic(), b""))


def check_rejection():
    station = Station("A", outstation=SlowOutstation())
    station.switches["Q0"].position = OPEN
    with start_cluster([station]) as cluster:
        urls = ",".join(f"http://{StallingRelay(replica['url']).address}" for replica in cluster.replicas)
        token_path = cluster.directory / "operator.token"
        token_path.write_text(cluster.description["users"]["operator2"]["token"])
        permit = require_value(cluster.submit_command(station.switches["Q9"], "OPEN", dispatch=True).get("permit"), "a dispatch")
        result = subprocess.run([os.environ["INTERLOCK"], "tags", "add", "DO_NOT_OPERATE", "--device", "A.Q9", "--note", "Inspection",
                                 "--url", urls, "--token-file", token_path], capture_output=True, text=True, timeout=60)
        drive_event.set()
        require_value(wait_until(lambda: cluster.call_api(f"/v1/permits/{permit['id']}")["state"] == "COMPLETED", 60, 0.1), "completion")
        require_value(not cluster.call_api("/v1/tags"), "no tag before the route recovers")
        recovery_event.set()
        time.sleep(3)
        tag_count = len(cluster.call_api("/v1/tags"))
        return result.returncode == 2 and tag_count, f"the CLI exited with {result.returncode} ({result.stderr.strip()}); {tag_count} tag(s) appeared afterwards"


run_check(check_rejection)
