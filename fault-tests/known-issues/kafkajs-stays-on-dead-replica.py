#!/usr/bin/python3
"""A kafkajs 2.2.4 group member with a rackId reads from the follower in its rack, which is then killed.
The member must continue on another replica.

kafkajs looks for the leader's id, and not the preferred replica's, among the offline replicas. It therefore reads
nothing until the replica returns or metadataMaxAge has passed, by default five minutes.

CONTROL=1 sets metadataMaxAge to 5 s. Needs node and npm.
"""

import re

from harness import *

CONSUMER_SOURCE = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, rackId, metadataMaxAge] = process.argv.slice(2)
const retry = { retries: 100, maxRetryTime: 1000 }
const kafka = new Kafka({ brokers: brokers.split(','), retry, logLevel: logLevel.INFO })
const consumer = kafka.consumer({
  groupId: 'indexer', retry, sessionTimeout: 6000, heartbeatInterval: 1000, maxWaitTimeInMs: 500,
  rackId, metadataMaxAge: Number(metadataMaxAge),
})

async function runConsumer() {
  await consumer.connect()
  await consumer.subscribe({ topics: ['orders'] })
  await consumer.run({ eachMessage: async () => {} })
}
runConsumer()
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "leader-balance-interval=off", node_count=5) as cluster:
        client_directory = cluster.directory.parent / "client"
        require(subprocess.run(["npm", "install", "--silent", "--no-audit", "--no-fund", "--ignore-scripts", "--prefix",
                                client_directory, "kafkajs@2.2.4"]).returncode == 0, "kafkajs was not installed")
        (client_directory / "main.js").write_text(CONSUMER_SOURCE)
        cluster.append(generate_values(10))
        nodes = cluster.get_nodes()
        leader_id = cluster.call("log", "status", LOG)[0]["leader_id"]
        controller_id = next(row["node_id"] for row in cluster.call("node", "list") if row["controller"])
        excluded_racks = {nodes[leader_id]["rack"], nodes[controller_id]["rack"]}
        rack = next(node["rack"] for node in nodes.values() if node["rack"] not in excluded_racks)
        output_path = client_directory / "output.log"
        with output_path.open("w") as output:
            consumer = subprocess.Popen(["node", client_directory / "main.js",
                                         ",".join(node["kafka_address"] for node in nodes.values()), rack,
                                         "5000" if IS_CONTROL else "300000"], stdout=output, stderr=output)

        def list_preferred_ids() -> list[str]:
            return re.findall(r"Preferred read replica is now (\d+)", output_path.read_text())

        try:
            wait_until(lambda: list_preferred_ids() and cluster.get_checkpoint() == 10, 60,
                       "the member has a preferred replica and has committed offset 10")
            cluster.kill_nodes([int(list_preferred_ids()[-1])])
            cluster.append(generate_values(10))
            deadline = time.monotonic() + 40
            while time.monotonic() < deadline:
                if cluster.get_checkpoint() == 20:
                    return True, "the member continued"
                time.sleep(2)
            return False, (f"the checkpoint stayed at {cluster.get_checkpoint()} of 20 for 40 s; "
                           f"exit status of the consumer: {consumer.poll()}")
        finally:
            consumer.kill()


run_check(check_behavior)
