"""Drives confluent-kafka, and so librdkafka; see README.md."""

import base64
import os
import queue
import sys
import threading

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

# librdkafka reports these while it retries by itself.
TRANSIENT_ERRORS = {KafkaError._TRANSPORT, KafkaError._ALL_BROKERS_DOWN, KafkaError._TIMED_OUT}


def decode_bytes(text):
    return None if text == "-" else b"" if text == "=" else base64.b64decode(text)


def encode_bytes(data):
    return "-" if data is None else base64.b64encode(data).decode() or "="


def exit_with_error(error):
    print("error", str(error).replace("\n", " "), flush=True)
    os._exit(1)


def start_input_reader():
    """Returns a queue of the input lines, which ends with None."""
    lines = queue.Queue()

    def read_lines():
        for line in sys.stdin:
            lines.put(line)
        lines.put(None)

    threading.Thread(target=read_lines, daemon=True).start()
    return lines


def produce_records(settings, topic):
    def report_delivery(index, error, message):
        if error:
            exit_with_error(error)
        print("acknowledged", index, message.offset(), flush=True)

    producer = Producer(settings)
    if "transactional.id" in settings:
        producer.init_transactions(3)
    lines = start_input_reader()
    count = 0
    while True:
        producer.poll(0.005 if lines.empty() else 0)
        if lines.empty():
            continue
        line = lines.get()
        if line is None:
            producer.flush()
            return
        timestamp, key, value, *headers = line.split()
        producer.produce(
            topic, decode_bytes(value), decode_bytes(key), timestamp=int(timestamp),
            headers=list(zip(headers[::2], map(decode_bytes, headers[1::2]))),
            on_delivery=lambda error, message, index=count: report_delivery(index, error, message))
        count += 1


def commit_offset(consumer, topic, offset):
    try:
        return not consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)[0].error
    except KafkaException:
        return False


def consume_records(settings, topic):
    next_offset = -1

    def forget_position(_consumer, _partitions):
        nonlocal next_offset
        next_offset = -1

    consumer = Consumer(settings)
    consumer.subscribe([topic], on_assign=lambda *_: print("assigned", flush=True), on_revoke=forget_position)
    lines = start_input_reader()
    while True:
        message = consumer.poll(0.05)
        if message is not None and message.error():
            if message.error().code() not in TRANSIENT_ERRORS:
                exit_with_error(message.error())
        elif message is not None:
            headers = [text for name, value in message.headers() or [] for text in (name, encode_bytes(value))]
            print("record", message.offset(), message.timestamp()[1], encode_bytes(message.key()),
                  encode_bytes(message.value()), *headers, flush=True)
            next_offset = message.offset() + 1
        if not lines.empty():
            line = lines.get()
            if line is None:
                consumer.close()
                return
            is_committed = int(line) <= next_offset and commit_offset(consumer, topic, int(line))
            print("committed" if is_committed else "uncommitted", flush=True)


def main(action, bootstrap, topic, *arguments):
    settings = {"bootstrap.servers": bootstrap, **dict(text.split("=", 1) for text in arguments if "=" in text)}
    try:
        if action == "produce":
            produce_records(settings, topic)
        else:
            consume_records({**settings, "group.id": arguments[0]}, topic)
    except KafkaException as error:
        exit_with_error(error)


main(*sys.argv[1:])
