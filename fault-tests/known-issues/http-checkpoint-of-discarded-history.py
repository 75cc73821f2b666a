#!/usr/bin/python3
"""An HTTP reader is processing a batch while all nodes are restored and the log regrows. Its checkpoint has the right
epoch but an offset of the discarded history. It is accepted, and passes records that nobody has read.

RACE: the checkpoint must not time out. CONTROL=1 restarts the cluster without the restore.
"""
import urllib.request

from harness import *


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.call("consumer", "register", LOG, "indexer", "--from", 0)
        cluster.append(generate_values(100))
        cluster.run_command("stop")
        cluster.create_backup([1])
        cluster.run_command("start")
        cluster.append(generate_values(100))
        url = f"http://127.0.0.1:{BASE_PORT + 2}/api/v1/logs/{LOG}/records?consumer=indexer"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
            epoch = int(response.headers["X-Consumer-Epoch"])
            processed_values = [json.loads(line)["value"] for line in response]
        require(len(processed_values) == 200, f"expected 200 records, got {len(processed_values)}")
        cluster.run_command("stop")
        if not IS_CONTROL:
            cluster.restore_backup([1])
        cluster.run_command("start")
        cluster.append(generate_values(150))
        call_http("POST", "/consumers/indexer/checkpoint", {"offset": 200, "epoch": epoch})
        checkpoint_offset = cluster.get_checkpoint()
        skipped_count = sum(row["offset"] < checkpoint_offset and row["value"] not in processed_values
                            for row in cluster.call("read", LOG, "--from", 0))
        return skipped_count == 0, f"the checkpoint {checkpoint_offset} passes {skipped_count} unread records"


run_check(check_behavior)
