#!/usr/bin/python3
"""An HTTP reader has read offsets 500 to 999. An operator unregisters its consumer and registers it at 0. The reader's
checkpoint without an epoch is accepted, and passes 500 records that nobody has read.

CONTROL=1 rewinds the consumer instead.
"""
from harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.append(generate_values(1_000))
        cluster.call("consumer", "register", LOG, "audit", "--from", 500)
        status, records = call_http("GET", "/records?consumer=audit")
        require(status == 200 and len(records) == 500, f"the read got status {status} and {len(records)} records")
        if IS_CONTROL:
            cluster.call("consumer", "rewind", LOG, "audit", 0)
        else:
            cluster.call("consumer", "unregister", LOG, "audit")
            cluster.call("consumer", "register", LOG, "audit", "--from", 0)
        response = call_http("POST", "/consumers/audit/checkpoint", {"offset": 1_000})
        checkpoint_offset = cluster.get_checkpoint()
        return checkpoint_offset == 0, f"the checkpoint got {response}, and is {checkpoint_offset} after a reset to 0"


run_check(check_behavior)
