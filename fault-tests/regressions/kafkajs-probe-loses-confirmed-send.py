#!/usr/bin/python3
"""A send that kafkajs confirms is stored, whatever one node does (B1, KAF1, KAF2). The producer has the guide's settings.

1. It sends the same record without a key twice, as a heartbeat does. The listener answers the second with a probe: a Metadata
   response that names a leader, node 2, for only one of the two partitions. kafkajs caches that for five minutes.
2. The leadership of one partition moves to node 1, which thereby becomes the single broker for kafkajs.
3. It sends records with keys for both partitions, and node 1 hangs for 1.5 s and is killed as they are sent.

The hidden leader makes kafkajs abort the first attempt after it has listed node 2. The second attempt sends the records to
node 1, and an empty request to node 2, which succeeds. For the third, node 2 is the single broker again, and has answered
already. send() resolves, and no record is stored.

CONTROL=1 sends two distinct heartbeats, so there is no probe. Needs node and kafkajs.
Run from the root of a built checkout. Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
from harness import *

TOPIC = "events"
RECORD_COUNT = 10
PRODUCER_SOURCE = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const [brokers, nodePid, recordCount, isControl] = process.argv.slice(2)
const producer = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING, requestTimeout: 2000,
  retry: { retries: 100, maxRetryTime: 1000 } })
  .producer({ idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner })

async function runProducer() {
  await producer.connect()
  await producer.send({ topic: 'events', messages: [{ value: 'ping' }] })
  await new Promise(resolve => setTimeout(resolve, 500))
  await producer.send({ topic: 'events', messages: [{ value: isControl === '1' ? 'ping-2' : 'ping' }] })
  console.log('ready')
  await new Promise(resolve => process.stdin.once('data', resolve))
  const answered = []
  // The listener only times the pause: it follows the first response of this send.
  producer.on(producer.events.REQUEST, ({ payload }) => {
    if (answered.push(`${payload.apiName}@${payload.broker}`) === 1) {
      process.kill(Number(nodePid), 'SIGSTOP')
      setTimeout(() => process.kill(Number(nodePid), 'SIGKILL'), 1500)
    }
  })
  const messages = Array.from({ length: Number(recordCount) }, (_, index) => ({ key: `k${index}`, value: `order-${index}` }))
  const result = await producer.send({ topic: 'events', messages }).then(offsets => ({ offsets }), error => ({ error: error.message }))
  console.log(JSON.stringify({ ...result, answered }))
  process.exit(0)
}
runProducer()
"""


def transfer_leadership(cluster: Cluster, partition: int, node_id: int) -> None:
    def has_moved() -> bool:
        if cluster.call("log", "status", f"{TOPIC}:{partition}")[0]["leader_id"] == node_id:
            return True
        cluster.try_call("log", "transfer-leadership", f"{TOPIC}:{partition}", "--node", node_id)
        return False
    wait_until(has_moved, 90, f"node {node_id} to lead partition {partition}")


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=3) as cluster, contextlib.ExitStack() as stack:
        cluster.call("log", "create", TOPIC, "--partitions", 2)
        transfer_leadership(cluster, 0, 2)
        transfer_leadership(cluster, 1, 2)
        nodes = cluster.get_nodes()
        script_path = cluster.directory.parent / "main.js"
        script_path.write_text(PRODUCER_SOURCE)
        producer = subprocess.Popen(
            ["node", script_path, nodes[2]["kafka_address"], str(nodes[1]["pid"]),
             str(RECORD_COUNT), str(int(IS_CONTROL))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        stack.callback(producer.kill)
        require(producer.stdout.readline() == "ready\n", "the heartbeats were not sent")
        transfer_leadership(cluster, 1, 1)
        stack.callback(cluster.kill_nodes, [1])
        result = json.loads(producer.communicate("continue\n", 60)[0])
        require("error" not in result, f"the send failed: {result}")
        stored_count = sum(row["value"].startswith("order-") for row in cluster.call("read", TOPIC))
        return stored_count == RECORD_COUNT, f"send() confirmed {RECORD_COUNT} records, and {stored_count} are stored: {result}"


run_check(check_behavior)
