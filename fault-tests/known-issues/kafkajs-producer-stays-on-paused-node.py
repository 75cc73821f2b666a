#!/usr/bin/python3
"""A kafkajs producer with the guide's settings appends while one node of three is stalled (AVL1, KAF2).

The node to which it sends is paused. The other two elect a leader, and the command line appends. kafkajs repeats each request
that timed out to the same broker, without asking for Metadata, so its send is still pending after STALL_SECONDS.

CONTROL=1 kills that node instead. Needs node and kafkajs.
Run from the root of a built checkout. Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
import select
from harness import *

STALL_SECONDS = 90
PRODUCER_SOURCE = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const producer = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING, requestTimeout: 2000,
  retry: { retries: 100, maxRetryTime: 1000 } })
  .producer({ idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner })
let broker
producer.on(producer.events.REQUEST, ({ payload }) => { if (payload.apiName === 'Produce') broker = payload.broker })

async function runProducer() {
  await producer.connect()
  await producer.send({ topic: 'orders', messages: [{ key: 'k', value: 'first' }] })
  console.log(broker)
  await new Promise(resolve => process.stdin.once('data', resolve))
  console.log(await producer.send({ topic: 'orders', messages: [{ key: 'k', value: 'second' }] })
    .then(() => 'acknowledged', error => error.message))
}
runProducer()
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=3) as cluster, contextlib.ExitStack() as stack:
        nodes = {node["kafka_address"]: node for node in cluster.get_nodes().values()}
        script_path = cluster.directory.parent / "main.js"
        script_path.write_text(PRODUCER_SOURCE)
        producer = subprocess.Popen(["node", script_path, ",".join(nodes)], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                    text=True)
        stack.callback(producer.kill)
        node = nodes[producer.stdout.readline().strip()]
        os.kill(node["pid"], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        stack.callback(cluster.kill_nodes, [node["node_id"]])
        cluster.append(generate_values(1))
        print("continue", file=producer.stdin, flush=True)
        is_answered = select.select([producer.stdout], [], [], STALL_SECONDS)[0]
        outcome = producer.stdout.readline().strip() if is_answered else f"pending after {STALL_SECONDS} s"
        return outcome == "acknowledged", f"the command line has appended; the send of kafkajs: {outcome}"


run_check(check_behavior)
