#!/usr/bin/env python3
"""core-19: a delayed copy of a request that got status 409 closes a breaker.

An order's close of a tripped breaker gets 409. Another operator then releases the trip, and a second copy of the request
(same user, requestId and body, as a client's hedge sends it) completes its arrival at another replica. --control drops that copy.
"""

import http.client
import json
import time
from urllib.parse import urlsplit

from cluster_support import ModelBuilder, require_condition, run_test, start_cluster, wait_until


def test_delayed_copy(is_control):
    builder = ModelBuilder()
    builder.add_element("sources", "G", "A.bus")
    builder.add_switch("A.Q0", "BREAKER", "A.bus", "A.feeder", position="CLOSED")
    with start_cluster(builder.model) as cluster:
        cluster.update_field("devices", "A.Q0", position="OPEN")
        wait_until(lambda: cluster.get_resource("/v1/open-switches")["switches"], 10, "the trip")
        order = cluster.post_request("operator1", "/v1/orders", title="Close", steps=[{"device": "A.Q0", "action": "CLOSE"}])
        cluster.post_request("operator1", f"/v1/orders/{order['id']}/start")
        body = {"requestId": "step-1", "device": "A.Q0", "action": "CLOSE", "dispatch": True, "orderId": order["id"]}
        delayed_connection = http.client.HTTPConnection(urlsplit(cluster.replicas[1]["url"]).netloc, timeout=10)
        delayed_connection.connect()
        status, reply = cluster.call_api("operator1", "POST", "/v1/commands", body)
        require_condition(status == 409, f"the first copy returned status {status}: {reply}")
        cluster.post_request("operator2", "/v1/switch-releases", devices=["A.Q0"], justification="Line patrolled")
        if not is_control:
            token = cluster.description["users"]["operator1"]["token"]
            delayed_connection.request("POST", "/v1/commands", json.dumps(body),
                                       {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
            status = delayed_connection.getresponse().status
            require_condition(status in (200, 409), f"the delayed copy returned status {status}")
        time.sleep(2)
        is_closed = "A.Q0" in cluster.call_simulator("GET", "/state")["closedDevices"]
        return is_closed, f"the first reply was 409, the last was {status}, and the breaker is {'CLOSED' if is_closed else 'OPEN'}"


if __name__ == "__main__":
    run_test(test_delayed_copy)
