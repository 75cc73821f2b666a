#!/usr/bin/python3
"""An idempotent kafkajs producer's retry is stored at most once. The link between the single broker and one partition's
leader stalls for CUT_SECONDS, while each producer sends one record without a key. The retry goes to the other partition, while
the first attempt is still in transit. That attempt arrives afterwards.

CONTROL=1 gives each record a key. Needs node and kafkajs. Run from the root of a built checkout.
Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
import collections
import socket
import sys
import threading

from harness import *

CUT_SECONDS = float(os.environ.get("CUT_SECONDS", 14))
PRODUCER_SOURCE = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const [brokers, hasKeys] = process.argv.slice(2)
const producers = Array.from({ length: 20 }, () => new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING,
  requestTimeout: 2000, retry: { retries: 100, maxRetryTime: 1000 } })
  .producer({ idempotent: true, maxInFlightRequests: 1, createPartitioner: Partitioners.DefaultPartitioner }))

async function sendRound(name) {
  console.log(JSON.stringify(await Promise.all(producers.map((producer, index) => {
    const value = `${name}-${index}`, startMillis = Date.now()
    return producer.send({ topic: 'events', messages: [{ key: hasKeys === '1' ? value : null, value }] })
      .then(() => Date.now() - startMillis, error => error.message)
  }))))
}

async function runProducers() {
  await Promise.all(producers.map(producer => producer.connect()))
  for await (const name of require('readline').createInterface({ input: process.stdin })) await sendRound(name)
}
runProducers()
"""
is_cut = threading.Event()


def copy_stream(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            while is_cut.is_set():
                time.sleep(0.05)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def run_relay(server: socket.socket, node_id: int) -> None:
    while True:
        accepted, _ = server.accept()
        with contextlib.suppress(OSError):
            upstream = socket.create_connection(("127.0.0.1", BASE_PORT + 3 * (node_id - 1)))
            for pair in (accepted, upstream), (upstream, accepted):
                threading.Thread(target=copy_stream, args=pair, daemon=True).start()


def check_behavior() -> tuple[bool, str]:
    with start_cluster("--set", "leader-balance-interval=off", node_count=3) as cluster:
        cluster.run_command("stop")
        for node_id, peer_id in (1, 3), (3, 1):
            server = socket.create_server(("127.0.0.1", BASE_PORT + 50 + peer_id))
            threading.Thread(target=run_relay, args=(server, peer_id), daemon=True).start()
            with open(cluster.directory / f"node-{node_id}" / "node.properties", "a") as config_file:
                config_file.write(f"peer-addresses={peer_id}@127.0.0.1:{BASE_PORT + 50 + peer_id}\n")
        cluster.run_command("start")
        cluster.call("log", "create", "events", "--partitions", 2)
        cluster.try_call("log", "transfer-leadership", "tidemark.metadata", "--node", 2)
        for partition, node_id in enumerate([1, 3]):
            wait_until(lambda: cluster.try_call("log", "transfer-leadership", "events", "--partition", partition,
                                                "--node", node_id)[0] == 0, 30, f"node {node_id} leads partition {partition}")
        script_path = cluster.directory.parent / "main.js"
        script_path.write_text(PRODUCER_SOURCE)
        producer = subprocess.Popen(
            ["node", script_path, ",".join(node["kafka_address"] for node in cluster.get_nodes().values()), str(int(IS_CONTROL))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def send_round(name: str) -> None:
            print(name, file=producer.stdin, flush=True)
            print(f"{name}: durations in ms, or errors: {producer.stdout.readline().strip()}")

        try:
            for index in range(4):
                send_round(f"before{index}")
            is_cut.set()
            timer = threading.Timer(CUT_SECONDS, is_cut.clear)
            timer.start()
            send_round("during")
            timer.join()
            time.sleep(4)
        finally:
            is_cut.clear()
            producer.kill()
        positions = collections.defaultdict(list)
        for row in cluster.call("read", "events"):
            positions[row["value"]].append(f"{row['partition']}:{row['offset']}")
        duplicates = {value: found for value, found in positions.items() if len(found) > 1}
        require(len(positions) == 100, f"only {len(positions)} of 100 records are stored")
        return not duplicates, f"{len(duplicates)} records were sent once and stored twice: {list(duplicates.items())[:3]}"


run_check(check_behavior)
