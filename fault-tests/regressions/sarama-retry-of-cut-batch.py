#!/usr/bin/python3
"""The response to a batch of Sarama's idempotent producer is lost, and that batch is cut before the retry, which has
further records. Each record must succeed, and be stored once.

CONTROL=1 omits the cut. Needs go and golang-github-shopify-sarama-dev.
"""
from harness import *

SOURCE = """
package main

import ("fmt"; "io"; "net"; "os"; "sync/atomic"; "time"; "github.com/Shopify/sarama")

var dropsResponse atomic.Bool

type dialer struct{}
type connection struct{ net.Conn }

func (dialer) Dial(network, address string) (net.Conn, error) {
	opened, err := net.Dial(network, address)
	return connection{opened}, err
}

func (wrapper connection) Read(buffer []byte) (int, error) {
	count, err := wrapper.Conn.Read(buffer)
	if dropsResponse.Swap(false) {
		fmt.Println("dropped")
		fmt.Scanln()
		return 0, io.ErrUnexpectedEOF
	}
	return count, err
}

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Net.Proxy.Enable, config.Net.Proxy.Dialer = true, dialer{}
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	config.Producer.Return.Successes, config.Producer.Retry.Max, config.Producer.Flush.Frequency = true, 10, 100*time.Millisecond
	producer, err := sarama.NewAsyncProducer([]string{os.Args[1]}, config)
	if err != nil { panic(err) }
	sendRecord := func(value string) { producer.Input() <- &sarama.ProducerMessage{Topic: "orders", Value: sarama.StringEncoder(value)} }
	printOutcome := func() {
		select {
		case message := <-producer.Successes():
			fmt.Println(message.Value, "succeeded")
		case failure := <-producer.Errors():
			fmt.Println(failure.Msg.Value, failure.Err)
		}
	}
	sendRecord("a")
	<-producer.Successes()
	dropsResponse.Store(true)
	sendRecord("b")
	for dropsResponse.Load() { time.Sleep(time.Millisecond) }
	sendRecord("c")
	printOutcome()
	printOutcome()
	sendRecord("d")
	printOutcome()
}
"""


def check_behavior() -> tuple[bool, str]:
    with start_cluster(log_settings=("snapshot-policy=position",)) as cluster:
        root = cluster.directory.parent
        (root / "main.go").write_text(SOURCE)
        subprocess.run(["go", "build", "-o", root / "producer", root / "main.go"], check=True, capture_output=True,
                       env={**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode"})
        with subprocess.Popen([root / "producer", cluster.get_nodes()[1]["kafka_address"]], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as producer:
            require(producer.stdout.readline() == "dropped\n", "the producer got no response")
            require([row["value"] for row in cluster.call("read", LOG)] == ["a", "b"], "the second batch is not stored")
            if not IS_CONTROL:
                cluster.call("retention", "trim", LOG)
            outcomes = producer.communicate("\n", 120)[0].splitlines()
        values = [row["value"] for row in cluster.call("read", LOG, "--from", 2)]
        return (values == ["c", "d"] and outcomes == [f"{value} succeeded" for value in "bcd"],
                f"the outcomes are {outcomes}, and the records from offset 2 on {values}")


run_check(check_behavior)
