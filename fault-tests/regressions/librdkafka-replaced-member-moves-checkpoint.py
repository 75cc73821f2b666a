#!/usr/bin/python3
"""A replaced member of a Kafka group cannot move the checkpoint (CON2, KAF5; guarantees.md: "Holds for subscribe").

A librdkafka member with the guide's settings and no rebalance callback (the default in C, C++ and .NET) polls
record 0, and processes it for some seconds. It is replaced meanwhile:
  default          its process is paused beyond session.timeout.ms, and a second member commits all 100 records;
  CASE=operator    an operator skips the records with 'consumer checkpoint 100', which "fences a running instance".
librdkafka joins again on its own thread. The application then commits record 0 under the new generation, and the log
replaces the acknowledged checkpoint 100 by 1.

CONTROL=1 commits before the member is replaced. Needs python3-confluent-kafka.
Run from the root of a built checkout. Exit status: 0 correct behavior, 1 the fault, 2 failed setup.
"""
import ctypes
import sys
from ctypes import c_char_p, c_int, c_int32, c_int64, c_size_t, c_void_p

from kafka_harness import *

RECORD_COUNT = 100
CONSUMER_TYPE = 1
UNASSIGNED_PARTITION = -1
IS_OPERATOR_CASE = os.environ.get("CASE") == "operator"


class Message(ctypes.Structure):
    _fields_ = [("error", c_int), ("topic", c_void_p), ("partition", c_int32), ("payload", c_void_p), ("length", c_size_t),
                ("key", c_void_p), ("key_length", c_size_t), ("offset", c_int64)]


def create_settings(address: str, client_id: str) -> dict[str, str]:
    return {"bootstrap.servers": address, "group.id": "indexer", "client.id": client_id, "log_level": "0",
            "enable.auto.commit": "false", "session.timeout.ms": "6000", "heartbeat.interval.ms": "1000",
            "socket.timeout.ms": "2000", "check.crcs": "true"}


def create_member(address: str, client_id: str) -> Consumer:
    member = Consumer(create_settings(address, client_id))
    member.subscribe([LOG])
    return member


def run_slow_member(address: str) -> None:
    """Uses the C API, since the Python binding always sets a rebalance callback."""
    library = ctypes.CDLL("librdkafka.so.1")
    for name in ("rd_kafka_conf_new", "rd_kafka_new", "rd_kafka_topic_partition_list_new"):
        getattr(library, name).restype = c_void_p
    library.rd_kafka_consumer_poll.restype = ctypes.POINTER(Message)
    library.rd_kafka_err2name.restype = c_char_p
    error_text = ctypes.create_string_buffer(512)
    configuration = c_void_p(library.rd_kafka_conf_new())
    for key, value in create_settings(address, "slow").items():
        require(library.rd_kafka_conf_set(configuration, key.encode(), value.encode(), error_text, c_size_t(512)) == 0, key)
    member = c_void_p(library.rd_kafka_new(CONSUMER_TYPE, configuration, error_text, c_size_t(512)))
    library.rd_kafka_poll_set_consumer(member)
    topics = c_void_p(library.rd_kafka_topic_partition_list_new(1))
    library.rd_kafka_topic_partition_list_add(topics, LOG.encode(), UNASSIGNED_PARTITION)
    require(library.rd_kafka_subscribe(member, topics) == 0, "the subscription failed")
    message = library.rd_kafka_consumer_poll(member, 60_000)
    print(message.contents.offset, flush=True)
    sys.stdin.readline()
    print(library.rd_kafka_err2name(library.rd_kafka_commit_message(member, message, 0)).decode(), flush=True)
    sys.stdin.readline()


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=3) as cluster, contextlib.ExitStack() as stack:
        address = cluster.get_nodes()[1]["kafka_address"]
        cluster.append(generate_values(RECORD_COUNT))
        slow = subprocess.Popen([sys.executable, __file__, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        stack.callback(slow.kill)
        require(slow.stdout.readline() == "0\n", "the first member did not get record 0")

        def commit_first_record() -> str:
            print(file=slow.stdin, flush=True)
            return slow.stdout.readline().strip()

        outcome = commit_first_record() if IS_CONTROL else ""
        if IS_OPERATOR_CASE:
            cluster.call("consumer", "checkpoint", LOG, "indexer", RECORD_COUNT, "--force")
            successor = None
        else:
            slow.send_signal(signal.SIGSTOP)
            successor = stack.enter_context(contextlib.closing(create_member(address, "successor")))
            deadline = time.monotonic() + 90
            while (message := successor.poll(1)) is None or message.error() or message.offset() < RECORD_COUNT - 1:
                require(time.monotonic() < deadline, "the successor did not read all records")
            successor.commit(message, asynchronous=False)
            slow.send_signal(signal.SIGCONT)
        require(cluster.get_checkpoint() == RECORD_COUNT, "the checkpoint is not at the end")
        # The time in which the application processes its record, and librdkafka joins again.
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            successor.poll(0.3) if successor else time.sleep(0.3)
        outcome = outcome or commit_first_record()
        checkpoint = cluster.get_checkpoint()
        owner = f"; partitions of the successor: {len(successor.assignment())} of 1" if successor else ""
        return checkpoint == RECORD_COUNT, f"commit of offset 1: {outcome}; checkpoint={checkpoint}, expected {RECORD_COUNT}{owner}"


if len(sys.argv) > 1:
    run_slow_member(sys.argv[1])
else:
    run_check(check_behavior)
