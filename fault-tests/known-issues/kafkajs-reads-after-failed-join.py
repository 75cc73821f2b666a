#!/usr/bin/python3
"""A kafkajs 2.2.4 group member commits in eachBatch, and catches the errors of its commits. A rewind makes it join
again, and the connection fails during that JoinGroup request. The member must repeat the join.

kafkajs resumes fetching without a member id, and so without heartbeats. Every later commit is refused.

CONTROL=1 lets the errors of commits propagate from eachBatch. Needs node and kafkajs.
"""

from harness import *

CONSUMER_SOURCE = """
const net = require('node:net')
const { Kafka, logLevel } = require('kafkajs')
const JOIN_GROUP_KEY = 11
let joinCount = 0

function socketFactory({ host, port, onConnect }) {
  const socket = net.connect({ host, port }, onConnect)
  const writeFrame = socket.write.bind(socket)
  socket.write = frame => frame.readInt16BE(4) === JOIN_GROUP_KEY && ++joinCount === 2
    ? socket.destroy(new Error('connection reset'))
    : writeFrame(frame)
  return socket
}

const retry = { retries: 100, maxRetryTime: 1000 }
const kafka = new Kafka({ brokers: [process.argv[2]], retry, socketFactory, logLevel: logLevel.NOTHING })
const consumer = kafka.consumer({
  groupId: 'indexer', retry, sessionTimeout: 6000, heartbeatInterval: 1000, maxWaitTimeInMs: 500,
})

async function commitBatch({ batch, commitOffsetsIfNecessary }) {
  const partitions = [{ partition: 0, offset: String(Number(batch.lastOffset()) + 1) }]
  const commit = commitOffsetsIfNecessary({ topics: [{ topic: batch.topic, partitions }] })
  await (process.env.CONTROL === '1' ? commit : commit.catch(error => console.log(`commit failed: ${error.type}`)))
}

async function runConsumer() {
  await consumer.connect()
  await consumer.subscribe({ topics: ['orders'] })
  consumer.on(consumer.events.FETCH, () => console.log(`fetch after join ${joinCount}`))
  await consumer.run({ autoCommit: false, eachBatch: commitBatch })
}
runConsumer()
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        client_directory = cluster.directory.parent / "client"
        client_directory.mkdir()
        (client_directory / "main.js").write_text(CONSUMER_SOURCE)
        cluster.append(generate_values(10))
        output_path = client_directory / "output.log"
        with output_path.open("w") as output:
            consumer = subprocess.Popen(["node", client_directory / "main.js", cluster.get_nodes()[1]["kafka_address"]],
                                        stdout=output)
        try:
            wait_until(lambda: cluster.get_checkpoint() == 10, 30, "the group commits offset 10")
            cluster.call("consumer", "rewind", LOG, "indexer", 5)
            wait_until(lambda: "fetch after join 2" in output_path.read_text(), 30, "a fetch after the failed join")
            cluster.append(generate_values(10))
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline:
                if cluster.get_checkpoint() == 20:
                    return True, "the member joined again"
                time.sleep(2)
            return False, (f"the checkpoint stayed at {cluster.get_checkpoint()} of 20 for 20 s; "
                           f"failed commits: {output_path.read_text().count('commit failed')}")
        finally:
            consumer.kill()


run_check(check_behavior)
