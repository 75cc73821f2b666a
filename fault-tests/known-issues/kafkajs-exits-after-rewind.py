#!/usr/bin/python3
"""A kafkajs 2.2.4 group member calls commitOffsets() in eachMessage. After 'consumer rewind' it
must join again and continue from the new checkpoint.

The coordinator answers the next commit with UNKNOWN_MEMBER_ID, which kafkajs does not retry in commitOffsets(): the
consumer crashes with restart=false and never reads again.

CONTROL=1 leaves out the rewind. Needs node and kafkajs.
The first request after the trigger must be a commit, so the heartbeat interval is longer than the script.
"""

from harness import *

CONSUMER_SOURCE = """
const { Kafka, logLevel } = require('kafkajs')
const retry = { retries: 100, maxRetryTime: 1000 }
const kafka = new Kafka({ brokers: process.argv[2].split(','), retry, logLevel: logLevel.NOTHING })
const consumer = kafka.consumer({
  groupId: 'indexer', retry, sessionTimeout: 300000, heartbeatInterval: 290000, maxWaitTimeInMs: 500,
})
consumer.on(consumer.events.CRASH, ({ payload }) => console.log(`CRASH restart=${payload.restart}: ${payload.error}`))

async function commitMessage({ topic, partition, message }) {
  await new Promise(resolve => setTimeout(resolve, 10))
  await consumer.commitOffsets([{ topic, partition, offset: String(Number(message.offset) + 1) }])
}

async function runConsumer() {
  await consumer.connect()
  await consumer.subscribe({ topics: ['orders'] })
  await consumer.run({ autoCommit: false, eachMessage: commitMessage })
}
runConsumer()
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "leader-balance-interval=off", node_count=5) as cluster:
        client_directory = cluster.directory.parent / "client"
        client_directory.mkdir()
        (client_directory / "main.js").write_text(CONSUMER_SOURCE)
        cluster.append(generate_values(20_000, 2_000))
        nodes = cluster.get_nodes()
        consumer = subprocess.Popen(["node", client_directory / "main.js",
                                     ",".join(node["kafka_address"] for node in nodes.values())])
        try:
            wait_until(lambda: cluster.get_checkpoint() > 50, 30, "the group commits")
            if not IS_CONTROL:
                cluster.call("consumer", "rewind", LOG, "indexer", 10)
            time.sleep(3)
            checkpoint, deadline = cluster.get_checkpoint(), time.monotonic() + 20
            while time.monotonic() < deadline:
                if cluster.get_checkpoint() > checkpoint + 50:
                    return True, "the member continued"
                time.sleep(2)
            return False, (f"the checkpoint stayed at {cluster.get_checkpoint()} of 20000 for 20 s; "
                           f"exit status of the consumer: {consumer.poll()}")
        finally:
            consumer.kill()


run_check(check_behavior)
