#!/usr/bin/python3
"""An outage outlasts the session timeout of a librdkafka member. It must read again within seconds after the restart, but
has dropped its member id, so its group waits one session timeout for the stored member.

CONTROL=1 restarts the node at once. Needs python3-confluent-kafka.
"""
from kafka_harness import *

SESSION_TIMEOUT_S = 30


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.closing(Consumer({
            "bootstrap.servers": cluster.get_nodes()[1]["kafka_address"], "log_level": 0, "group.id": "indexer",
            "session.timeout.ms": SESSION_TIMEOUT_S * 1000, "reconnect.backoff.max.ms": 500})) as member:
        events = []
        member.subscribe([LOG], on_assign=lambda *_: events.append("assigned"), on_revoke=lambda *_: events.append("revoked"))

        def has_event(name: str) -> bool:
            member.poll(0.1)
            return name in events

        wait_until(lambda: has_event("assigned"), 60, "the first assignment")
        cluster.kill_nodes([1])
        events.clear()
        if not IS_CONTROL:
            wait_until(lambda: has_event("revoked"), 90, "the member's session timeout")
        cluster.start_nodes([1])
        start_time = time.monotonic()
        wait_until(lambda: has_event("assigned"), 120, "the next assignment")
        delay_s = time.monotonic() - start_time
        return delay_s < SESSION_TIMEOUT_S / 2, f"the member got its partition {delay_s:.0f} s after the restart"


run_check(check_behavior)
