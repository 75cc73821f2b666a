#!/usr/bin/python3
"""A kafkajs producer with the settings of docs/guide/kafka.md must work on a healthy cluster. It sends the same record
without a key, such as a heartbeat, to a log of PARTITION_COUNT partitions. After one full rotation its connection to the broker
is closed between two sends, as by a restart of that node. No response was lost, but the next send is refused once per partition.
Above 101 partitions it fails.

CONTROL=1 sends distinct values.
Needs node and kafkajs. Run from the root of a built checkout. Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
import re

from harness import *

PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", 32))
PRODUCER_SOURCE = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const [brokers, partitionCount, isDistinct] = process.argv.slice(2)
const producer = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING, requestTimeout: 2000,
  retry: { retries: 100, maxRetryTime: 1000 } })
  .producer({ idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner })
let requestCount = 0
producer.on(producer.events.REQUEST, ({ payload }) => { requestCount += payload.apiName === 'Produce' })

async function sendRecord(index) {
  const startMillis = Date.now()
  requestCount = 0
  const outcome = await producer.send({ topic: 'events', messages: [{ value: isDistinct === '1' ? `ping-${index}` : 'ping' }] })
    .then(() => 'acknowledged', error => error.message)
  return JSON.stringify({ outcome, requestCount, durationMillis: Date.now() - startMillis })
}

async function runProducer() {
  await producer.connect()
  for (let index = 0; index < Number(partitionCount); index++) await sendRecord(index)
  console.log('ready')
  await new Promise(resolve => process.stdin.once('data', resolve))
  console.log(await sendRecord(-1))
  process.exit(0)
}
runProducer()
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        cluster.run_command("stop")
        config_path = cluster.directory / "node-1" / "node.properties"
        config_path.write_text(re.sub(r"(?m)^disk-capacity.*", "disk-capacity=2GiB", config_path.read_text()))
        cluster.run_command("start")
        script_path = cluster.directory.parent / "main.js"
        script_path.write_text(PRODUCER_SOURCE)
        cluster.call("log", "create", "events", "--partitions", PARTITION_COUNT)
        producer = subprocess.Popen(
            ["node", script_path, cluster.get_nodes()[1]["kafka_address"], str(PARTITION_COUNT), str(int(IS_CONTROL))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        try:
            require(producer.stdout.readline() == "ready\n", "the first sends did not end")
            cluster.run_command("stop")
            cluster.run_command("start")
            require(len(cluster.call("read", "events")) == PARTITION_COUNT, "the first sends are not stored")
            result = json.loads(producer.communicate("continue\n", 180)[0])
        finally:
            producer.kill()
        return result["outcome"] == "acknowledged" and result["requestCount"] <= 4, f"the send after the restart: {result}"


run_check(check_behavior)
