#!/usr/bin/python3
"""A retry of kafkajs is stored at most once (B3, KAF3). The producer has the guide's settings.

1. Its process pauses for 2.5 s during a send without a key. The retry gets a probe, which names node 3 for one partition.
   kafkajs caches that. The producer has not used a key so far.
2. Both leaderships move to node 2, which thereby becomes the single broker for kafkajs.
3. It sends records with keys for both partitions, and node 2 is stopped with SIGTERM after its response, as in a rolling restart.

The hidden leader makes kafkajs abort the first attempt after it has listed node 3. The second attempt stores the records through
node 2, and sends an empty request to node 3, which withholds its response. After that timeout, kafkajs cannot
connect to node 2, reads Metadata, and sends all records to the new single broker under the next sequences.

CONTROL=1 omits the pause, so there is no probe. Needs node and kafkajs.
Run from the root of a built checkout. Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
from harness import *

RECORD_COUNT = 10
PRODUCER_SOURCE = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const [brokers, topic, nodeAddress, stopCommand, recordCount, isControl] = process.argv.slice(2)
const producer = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING, requestTimeout: 2000,
  retry: { retries: 100, maxRetryTime: 1000 } })
  .producer({ idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner })

async function runProducer() {
  await producer.connect()
  await producer.send({ topic, messages: [{ value: 'first' }] })
  const pendingSend = producer.send({ topic, messages: [{ value: 'second' }] })
  // The process pauses for longer than requestTimeout, after it has written the request.
  setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, isControl === '1' ? 0 : 2500))
  await pendingSend
  console.log('ready')
  await new Promise(resolve => process.stdin.once('data', resolve))
  const answered = []
  // The listener blocks kafkajs until node 2 has stopped.
  producer.on(producer.events.REQUEST, ({ payload }) => {
    const request = `${payload.apiName}@${payload.broker}`
    if (request === `Produce@${nodeAddress}` && !answered.includes(request)) {
      const [program, ...options] = JSON.parse(stopCommand)
      require('child_process').execFileSync(program, options)
    }
    answered.push(request)
  })
  const messages = Array.from({ length: Number(recordCount) }, (_, index) => ({ key: `k${index}`, value: `order-${index}` }))
  const result = await producer.send({ topic, messages }).then(offsets => ({ offsets }), error => ({ error: error.message }))
  console.log(JSON.stringify({ ...result, answered }))
  process.exit(0)
}
runProducer()
"""


def transfer_leadership(cluster: Cluster, topic: str, partition: int, node_id: int) -> None:
    def has_moved() -> bool:
        if cluster.call("log", "status", f"{topic}:{partition}")[0]["leader_id"] == node_id:
            return True
        cluster.try_call("log", "transfer-leadership", f"{topic}:{partition}", "--node", node_id)
        return False
    wait_until(has_moved, 90, f"node {node_id} to lead partition {partition}")


def send_records(cluster: Cluster, topic: str) -> tuple[int, dict]:
    """Returns the number of stored records, and the result of the send."""
    cluster.call("log", "create", topic, "--partitions", 2)
    transfer_leadership(cluster, topic, 0, 3)
    transfer_leadership(cluster, topic, 1, 3)
    nodes = cluster.get_nodes()
    stop_command = [str(LAUNCHER), "cluster", "stop-node", "--directory", str(cluster.directory), "--node", "2"]
    script_path = cluster.directory.parent / "main.js"
    script_path.write_text(PRODUCER_SOURCE)
    producer = subprocess.Popen(
        ["node", script_path, nodes[3]["kafka_address"], topic, nodes[2]["kafka_address"], json.dumps(stop_command),
         str(RECORD_COUNT), str(int(IS_CONTROL))],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        require(producer.stdout.readline() == "ready\n", "the first records were not sent")
        transfer_leadership(cluster, topic, 0, 2)
        transfer_leadership(cluster, topic, 1, 2)
        result = json.loads(producer.communicate("continue\n", 60)[0])
    finally:
        producer.kill()
    return sum(row["value"].startswith("order-") for row in cluster.call("read", topic)), result


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "leader-balance-interval=off", node_count=3) as cluster:
        stored_count, result = send_records(cluster, "events")
        require(stored_count >= RECORD_COUNT, f"the send has failed: {result}")
        return stored_count == RECORD_COUNT, f"one send of {RECORD_COUNT} records has stored {stored_count}: {result}"


run_check(check_behavior)
