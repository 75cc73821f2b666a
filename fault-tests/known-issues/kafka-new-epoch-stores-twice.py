#!/usr/bin/python3
"""An idempotent librdkafka producer with socket.max.fails=0 stores records twice. A proxy delays the responses until the
first record has timed out. The client raises its epoch, and sends the later records again on the same connection.

RACE: the later records must not have timed out too. CONTROL=1 uses the default socket.max.fails=1.
"""
import socket
import threading

from kafka_harness import *

NODE_PORT, PROXY_PORT = BASE_PORT + 1, BASE_PORT + 50
is_forwarding_responses = threading.Event()


def copy_frames(source: socket.socket, target: socket.socket, is_response: bool) -> None:
    """Copies frames. In responses, the node's address becomes that of the proxy."""
    with contextlib.suppress(OSError), source.makefile("rb") as reader:
        while len(prefix := reader.read(4)) == 4:
            frame = reader.read(int.from_bytes(prefix, "big"))
            if is_response:
                is_forwarding_responses.wait()
                frame = frame.replace(*(b"127.0.0.1" + port.to_bytes(4, "big") for port in (NODE_PORT, PROXY_PORT)))
            target.sendall(prefix + frame)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(server: socket.socket) -> None:
    while True:
        client = server.accept()[0]
        with contextlib.suppress(OSError):
            node = socket.create_connection(("127.0.0.1", NODE_PORT))
            for arguments in (client, node, False), (node, client, True):
                threading.Thread(target=copy_frames, args=arguments, daemon=True).start()


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster:
        is_forwarding_responses.set()
        threading.Thread(target=run_proxy, args=(socket.create_server(("127.0.0.1", PROXY_PORT)),), daemon=True).start()
        producer = Producer({"bootstrap.servers": f"127.0.0.1:{PROXY_PORT}", "log_level": 0, "enable.idempotence": True,
                             "message.timeout.ms": 10_000, "socket.timeout.ms": 2_000,
                             "socket.max.fails": 1 if IS_CONTROL else 0})
        producer.produce(LOG, "first")
        require(producer.flush(20) == 0, "the first record was not acknowledged")
        is_forwarding_responses.clear()
        with contextlib.suppress(KafkaException, SystemError):
            for index in range(8):
                producer.produce(LOG, f"payment-{index}")
                time.sleep(1)
            time.sleep(5)
            is_forwarding_responses.set()
            producer.flush(20)
        values = [row["value"] for row in cluster.call("read", LOG, "--from", 0)]
        return len(set(values)) == len(values), f"the log holds {values}"


run_check(check_behavior)
