#!/usr/bin/python3
"""A Sarama consumer with its defaults falls below the floor. It must get an error or lose its message channel, but sees an idle log.

CONTROL=1 sets Consumer.Return.Errors. Needs go and golang-github-shopify-sarama-dev.
"""
from harness import *

SOURCE = """
package main

import ("fmt"; "os"; "time"; "github.com/Shopify/sarama")

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Consumer.Return.Errors = os.Args[2] == "True"
	consumer, err := sarama.NewConsumer([]string{os.Args[1]}, config)
	if err != nil { panic(err) }
	partition, err := consumer.ConsumePartition("orders", 0, 0)
	if err != nil { panic(err) }
	fmt.Println("started")
	fmt.Scanln()
	for {
		select {
		case _, isOpen := <-partition.Messages():
			if !isOpen { fmt.Println("closed"); return }
		case err := <-partition.Errors():
			fmt.Println("error", err); return
		case <-time.After(10 * time.Second):
			fmt.Println("idle"); return
		}
	}
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster(log_settings=("snapshot-policy=position",)) as cluster:
        root = cluster.directory.parent
        (root / "main.go").write_text(SOURCE)
        subprocess.run(["go", "build", "-o", root / "reader", root / "main.go"], check=True, capture_output=True,
                       env={**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode"})
        # More than the client reads ahead.
        cluster.append(generate_values(10_000, 1_000))
        with subprocess.Popen([root / "reader", cluster.get_nodes()[1]["kafka_address"], str(IS_CONTROL)], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
            require(reader.stdout.readline() == "started\n", "the reader did not start")
            cluster.call("retention", "trim", LOG)
            outcome = reader.communicate("\n", 120)[0].strip()
        require(reader.returncode == 0, f"the reader exited with {reader.returncode}")
        return outcome != "idle", f"after the cut, the reader has printed {outcome!r}"


run_check(check_behavior)
