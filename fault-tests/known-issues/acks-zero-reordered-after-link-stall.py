#!/usr/bin/python3
"""The records of a producer with acks=0 are stored once and in order, although some may be lost. After a transfer of the
leadership, librdkafka stays with node 1, which forwards its requests. The link from node 1 to the leader stalls for CUT_SECONDS. Node 1
closes the client's connection, the client continues at the leader, and the stalled requests are stored after later ones.

It is a RACE. CONTROL=1 cuts nothing. Needs python3-confluent-kafka. Run from the root of a built checkout.
Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
import socket
import threading

from kafka_harness import *

CUT_SECONDS = float(os.environ.get("CUT_SECONDS", 9))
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

        def transfer_leadership(log_name: str, node_id: int) -> None:
            wait_until(lambda: cluster.try_call("log", "transfer-leadership", log_name, "--node", node_id)[0] == 0, 30,
                       f"node {node_id} leads {log_name}")

        transfer_leadership("tidemark.metadata", 2)
        transfer_leadership(LOG, 1)
        producer = Producer({"bootstrap.servers": ",".join(node["kafka_address"] for node in cluster.get_nodes().values()),
                             "acks": 0, "log_level": 0})
        numbers = iter(range(1 << 30))

        def send_records(duration_s: float) -> None:
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline:
                producer.produce(LOG, str(next(numbers)))
                producer.poll(0)
                time.sleep(0.05)

        send_records(2)
        transfer_leadership(LOG, 3)
        send_records(2)
        if not IS_CONTROL:
            is_cut.set()
        try:
            send_records(CUT_SECONDS)
        finally:
            is_cut.clear()
        send_records(4)
        producer.flush(10)
        stored = [int(row["value"]) for row in cluster.call("read", LOG)]
        require(len(stored) > 100, f"only {len(stored)} records are stored")
        descents = [pair for pair in zip(stored, stored[1:]) if pair[0] >= pair[1]]
        return not descents, f"{len(stored)} of {next(numbers)} records are stored; consecutive ones out of order: {descents}"


run_check(check_behavior)
