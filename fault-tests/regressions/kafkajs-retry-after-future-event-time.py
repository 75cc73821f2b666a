#!/usr/bin/python3
"""An idempotent kafkajs producer's retry is stored at most once. The producer has sent a future event time. The response
to its next send is lost, and that batch is cut before the retry, which groups the records differently.

CONTROL=1 omits the event time. Needs node and kafkajs.
"""
from harness import *

PRODUCER_SOURCE = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const [broker, hasEventTime] = process.argv.slice(2)
const sockets = []
const socketFactory = ({ host, port, onConnect }) => sockets[sockets.push(require('net').connect({ host, port }, onConnect)) - 1]
const producer = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING, socketFactory, requestTimeout: 120000 })
  .producer({ idempotent: true, maxInFlightRequests: 1, retry: { retries: 10, maxRetryTime: 1000 },
    createPartitioner: Partitioners.DefaultPartitioner })

async function runProducer() {
  await producer.connect()
  const timestamp = hasEventTime === '1' ? Date.now() + 3600000 : undefined
  const [first] = await producer.send({ topic: 'events', messages: [{ value: 'scheduled', timestamp }] })
  const partition = (first.partition + 1) % 3
  sockets.forEach(socket => socket.pause())
  const result = producer.send({ topic: 'events', messages: [{ value: 'fixed', partition }, { value: 'keyless' }] })
  console.log(partition)
  process.stdin.once('data', () => sockets.forEach(socket => socket.destroy(new Error('connection reset'))))
  console.log(await result.then(() => 'succeeded', error => `failed: ${error.message}`))
}
runProducer()
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.call("log", "create", "events", "--partitions", 3, "--set", "snapshot-policy=position")
        script_path = cluster.directory.parent / "main.js"
        script_path.write_text(PRODUCER_SOURCE)
        producer = subprocess.Popen(["node", script_path, cluster.get_nodes()[1]["kafka_address"], str(int(not IS_CONTROL))],
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            partition = int(producer.stdout.readline())
            wait_until(lambda: len(cluster.call("read", "events", "--partition", partition)) == 2, 30,
                       f"both records in partition {partition}")
            cluster.call("retention", "trim", "events", "--partition", partition)
            print("reset", file=producer.stdin, flush=True)
            outcome = producer.stdout.readline().strip()
        finally:
            producer.kill()
        values = [row["value"] for index in range(3) if index != partition
                  for row in cluster.call("read", "events", "--partition", index)]
        return values == ["scheduled"] and outcome == "succeeded", f"the other partitions hold {values}; the send {outcome}"


run_check(check_behavior)
