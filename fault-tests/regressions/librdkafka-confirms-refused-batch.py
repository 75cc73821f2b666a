#!/usr/bin/python3
"""librdkafka must not report a record as delivered if the only response to its batch was NOT_LEADER_OR_FOLLOWER.

The script orders the client's threads by blocking them in its log callback, which only the C API calls synchronously.
CONTROL=1 sets enable.gapless.guarantee.
FIRST_BATCH=1 overtakes the first batch of epoch 0 instead, which must lose no record.
LIBRDKAFKA is the path of another version of the library. VERBOSE=1 prints the client's log.
"""
import ctypes
import re
import threading
from ctypes import c_char_p, c_int, c_size_t, c_void_p

from harness import *

OTHER_LOG = "small"
COPY_PAYLOAD_FLAG = 2
IS_FIRST_BATCH = os.environ.get("FIRST_BATCH") == "1"


class Message(ctypes.Structure):
    _fields_ = [("error", c_int), ("topic", c_void_p), ("partition", c_int), ("value", c_void_p), ("length", c_size_t)]


class Breakpoint:
    """Blocks the first thread that logs a match of pattern, until resume_event is set."""

    def __init__(self, pattern: str) -> None:
        self.pattern, self.hit_event, self.resume_event = pattern, threading.Event(), threading.Event()

    def wait_for_hit(self) -> None:
        require(self.hit_event.wait(30), f"the client logged no match of {self.pattern!r}")


class Producer:
    def __init__(self, settings: dict[str, str]) -> None:
        self.library = library = ctypes.CDLL(os.environ.get("LIBRDKAFKA", "librdkafka.so.1"))
        for function in (library.rd_kafka_conf_new, library.rd_kafka_new, library.rd_kafka_topic_new):
            function.restype = c_void_p
        library.rd_kafka_version_str.restype = c_char_p
        self.breakpoints: list[Breakpoint] = []
        self.error_codes: dict[str, int] = {}
        self.log_callback = ctypes.CFUNCTYPE(None, c_void_p, c_int, c_char_p, c_char_p)(self.handle_log_line)
        self.delivery_callback = ctypes.CFUNCTYPE(None, c_void_p, c_void_p, c_void_p)(self.record_delivery)
        config = c_void_p(library.rd_kafka_conf_new())
        for name, value in settings.items():
            require(library.rd_kafka_conf_set(config, name.encode(), value.encode(), None, c_size_t(0)) == 0,
                    f"the client refused {name}={value}")
        library.rd_kafka_conf_set_log_cb(config, self.log_callback)
        library.rd_kafka_conf_set_dr_msg_cb(config, self.delivery_callback)
        self.handle = c_void_p(library.rd_kafka_new(0, config, None, c_size_t(0)))
        require(self.handle, f"the client refused {settings}")
        self.topics = {name: c_void_p(library.rd_kafka_topic_new(self.handle, name.encode(), None))
                       for name in (LOG, OTHER_LOG)}

    def handle_log_line(self, _handle: int, _level: int, facility: bytes, line: bytes) -> None:
        if os.environ.get("VERBOSE") == "1":
            print(facility.decode(), line.decode(), file=sys.stderr)
        for point in self.breakpoints:
            if not point.hit_event.is_set() and re.search(point.pattern, line.decode()):
                point.hit_event.set()
                point.resume_event.wait(60)

    def record_delivery(self, _handle: int, address: int, _opaque: int) -> None:
        message = Message.from_address(address)
        self.error_codes[ctypes.string_at(message.value, message.length).decode()] = message.error

    def add_breakpoint(self, pattern: str) -> Breakpoint:
        self.breakpoints.append(Breakpoint(pattern))
        return self.breakpoints[-1]

    def send_record(self, topic: str, value: str) -> bool:
        """Returns False if the producer refuses the record, as after a fatal error."""
        return self.library.rd_kafka_produce(self.topics[topic], 0, COPY_PAYLOAD_FLAG, value.encode(),
                                             c_size_t(len(value)), None, c_size_t(0), None) == 0

    def wait_for_report(self, value: str) -> None:
        wait_until(lambda: self.library.rd_kafka_poll(self.handle, 100) >= 0 and value in self.error_codes, 30,
                   f"the delivery report of {value[:20]}")

    def refresh_metadata(self) -> None:
        # The client asks the node that it used last, which must not be the paused one.
        offset = ctypes.byref(ctypes.c_int64())
        self.library.rd_kafka_query_watermark_offsets(self.handle, OTHER_LOG.encode(), 0, offset, offset, 500)
        self.library.rd_kafka_metadata(self.handle, 0, self.topics[LOG], ctypes.byref(c_void_p()), 500)

    def close(self) -> None:
        for point in self.breakpoints:
            point.resume_event.set()
        for topic in self.topics.values():
            self.library.rd_kafka_topic_destroy(topic)
        self.library.rd_kafka_destroy(self.handle)


def send_refused_batch(cluster: Cluster, producer: Producer) -> Breakpoint:
    """Returns with node 1's thread blocked: it no longer counts the batch as in flight, and has not queued it again."""
    encoded = producer.add_breakpoint(rf"{LOG} \[0\]: Produce MessageSet")
    producer.send_record(LOG, "refused")
    encoded.wait_for_hit()
    if not IS_FIRST_BATCH:
        producer.send_record(OTHER_LOG, "x" * 9000)
        producer.wait_for_report("x" * 9000)
    cluster.call("log", "transfer-leadership", LOG, "--node", 2)
    sent, moved = producer.add_breakpoint("Sent ProduceRequest"), producer.add_breakpoint(rf"{LOG} \[0\]: joining")
    sent.resume_event.set()
    moved.resume_event.set()
    failed = producer.add_breakpoint(rf"{LOG} \[0\]: MessageSet .* encountered error")
    process_id = cluster.get_nodes()[1]["pid"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        encoded.resume_event.set()
        sent.wait_for_hit()
        wait_until(lambda: producer.refresh_metadata() or moved.hit_event.is_set(), 30, "the client's move to node 2")
    finally:
        os.kill(process_id, signal.SIGCONT)
    failed.wait_for_hit()
    return failed


def send_later_batch(producer: Producer, failed: Breakpoint) -> None:
    delivered = producer.add_breakpoint(rf"{LOG} \[0\]: MessageSet .* delivered")
    if producer.send_record(LOG, "later"):
        delivered.hit_event.wait(5)  # Times out if the log refuses the gap.
    failed.resume_event.set()
    time.sleep(1)  # The client logs nothing after it has queued the batch again.
    delivered.resume_event.set()


def check_behavior() -> tuple[bool, str]:
    with start_cluster(node_count=3) as cluster:
        cluster.call("log", "create", OTHER_LOG, "--set", "max-record-bytes=4KiB")
        for name, node_id in ((LOG, 1), (OTHER_LOG, 3)):
            cluster.call("log", "transfer-leadership", name, "--node", node_id)
        settings = {"bootstrap.servers": cluster.get_nodes()[3]["kafka_address"], "enable.idempotence": "true",
                    "debug": "eos,msg,protocol,topic"}
        if IS_CONTROL:
            settings |= {"enable.gapless.guarantee": "true", "message.timeout.ms": "0"}
        with contextlib.closing(Producer(settings)) as producer:
            for name in (OTHER_LOG,) if IS_FIRST_BATCH and not IS_CONTROL else (LOG, OTHER_LOG):
                producer.send_record(name, f"first of {name}")
                producer.wait_for_report(f"first of {name}")
            send_later_batch(producer, send_refused_batch(cluster, producer))
            producer.library.rd_kafka_flush(producer.handle, 5000)
        values = [row["value"] for row in cluster.call("read", LOG)]
        error_code = producer.error_codes.get("refused")
        return error_code != 0 or "refused" in values, (
            f"librdkafka {producer.library.rd_kafka_version_str().decode()} reported error code {error_code} "
            f"for the record 'refused'; the log has {values}")


run_check(check_behavior)
