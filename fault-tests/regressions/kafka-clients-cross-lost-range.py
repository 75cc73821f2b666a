#!/usr/bin/python3
"""Stock Kafka clients wait at a lost range that no record follows, and then read the later records at their offsets.

kafka-clients is covered by RestoredLogTest. Needs node, go and golang-github-shopify-sarama-dev.
"""
from harness import *

LIBRDKAFKA_SOURCE = """
import sys
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[2], "group.id": sys.argv[1], "auto.offset.reset": "earliest",
                     "auto.commit.interval.ms": 200, "check.crcs": True})
consumer.subscribe(["orders"])
while True:
    if (message := consumer.poll(1)) is not None:
        print(message.error() or message.offset(), flush=True)
"""
KAFKAJS_SOURCE = """
const {Kafka, logLevel} = require("kafkajs");
const consumer = new Kafka({brokers: [process.argv[1]], logLevel: logLevel.NOTHING}).consumer({groupId: "kafkajs"});
consumer.connect().then(() => consumer.subscribe({topic: "orders", fromBeginning: true}))
  .then(() => consumer.run({eachMessage: async ({message}) => console.log(message.offset)}));
"""
SARAMA_SOURCE = """
package main

import ("fmt"; "os"; "github.com/Shopify/sarama")

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Consumer.Return.Errors = true
	consumer, err := sarama.NewConsumer([]string{os.Args[1]}, config)
	if err != nil { panic(err) }
	partition, err := consumer.ConsumePartition("orders", 0, 0)
	if err != nil { panic(err) }
	for {
		select {
		case message := <-partition.Messages():
			fmt.Println(message.Offset)
		case err := <-partition.Errors():
			fmt.Println(err)
		}
	}
}
"""
GROUP_NAMES = ["librdkafka", "new-librdkafka", "kafkajs"]


def check_behavior() -> tuple[bool, str]:
    with start_cluster() as cluster, contextlib.ExitStack() as cleanup:
        root = cluster.directory.parent
        (root / "main.go").write_text(SARAMA_SOURCE)
        subprocess.run(["go", "build", "-o", root / "reader", root / "main.go"], check=True, capture_output=True,
                       env={**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode"})
        cluster.append(generate_values(3))
        cluster.run_command("stop")
        cluster.create_backup([1])
        cluster.run_command("start")
        cluster.append(generate_values(3))
        cluster.restore_backup([1])
        cluster.run_command("start")
        wait_until(lambda: cluster.call("log", "status", LOG)[0]["lost_ranges"], 30, "the lost range")
        to_offset = cluster.call("log", "status", LOG)[0]["lost_ranges"][0]["to_offset"]

        commands = {"librdkafka": [sys.executable, "-c", LIBRDKAFKA_SOURCE, "librdkafka"],
                    "new-librdkafka": [KAFKA_CLIENTS / "python/bin/python", "-c", LIBRDKAFKA_SOURCE, "new-librdkafka"],
                    "kafkajs": ["node", "-e", KAFKAJS_SOURCE], "sarama": [root / "reader"]}
        for name, command in commands.items():
            process = subprocess.Popen([*command, cluster.get_nodes()[1]["kafka_address"]],
                                       stdout=cleanup.enter_context((root / f"{name}.out").open("w")))
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)

        def read_outputs() -> dict[str, list[str]]:
            return {name: (root / f"{name}.out").read_text().splitlines() for name in commands}

        def get_checkpoints() -> dict[str, int]:
            return {row["name"]: row["checkpoint_offset"] for row in cluster.call("consumer", "list", LOG)}

        wait_until(lambda: all(len(lines) >= 3 for lines in read_outputs().values()), 60, "the records below the range")
        # Each client completes a fetch at the start of the range, and a commit.
        time.sleep(6)
        cluster.append(generate_values(3))
        expected_lines = [str(offset) for offset in (0, 1, 2, to_offset, to_offset + 1, to_offset + 2)]
        expected = (dict.fromkeys(commands, expected_lines), dict.fromkeys(GROUP_NAMES, to_offset + 3))
        with contextlib.suppress(CheckFailure):
            wait_until(lambda: (read_outputs(), get_checkpoints()) == expected, 30, "the records above the range")
        actual = (read_outputs(), get_checkpoints())
        return actual == expected, f"the offsets read and committed are {actual}"


run_check(check_behavior)
