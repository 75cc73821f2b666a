// Drives Sarama with its defaults. Sarama selects request versions from VERSION, without negotiation.
//
// Usage: sarama VERSION BOOTSTRAP TOPIC (create | produce VALUE | produce-idempotent VALUE | read | consume GROUP)
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/Shopify/sarama"
)

func exitOnError(err error) {
	if err != nil {
		fmt.Println("error", err)
		os.Exit(1)
	}
}

func createTopic(brokers []string, config *sarama.Config, topic string) {
	admin, err := sarama.NewClusterAdmin(brokers, config)
	exitOnError(err)
	maxBytes := "16MiB"
	exitOnError(admin.CreateTopic(topic, &sarama.TopicDetail{
		NumPartitions: 1, ReplicationFactor: 1, ConfigEntries: map[string]*string{"max-bytes": &maxBytes},
	}, false))
	entries, err := admin.DescribeConfig(sarama.ConfigResource{Type: sarama.TopicResource, Name: topic})
	exitOnError(err)
	for _, entry := range entries {
		fmt.Println("setting", entry.Name, entry.Value)
	}
}

func produceRecord(brokers []string, config *sarama.Config, topic string, value string) {
	config.Producer.Return.Successes = true
	producer, err := sarama.NewSyncProducer(brokers, config)
	exitOnError(err)
	_, offset, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(value)})
	exitOnError(err)
	fmt.Println("acknowledged", offset)
}

func readFirstRecord(brokers []string, config *sarama.Config, topic string) {
	consumer, err := sarama.NewConsumer(brokers, config)
	exitOnError(err)
	partition, err := consumer.ConsumePartition(topic, 0, sarama.OffsetOldest)
	exitOnError(err)
	printRecord(<-partition.Messages())
}

func printRecord(message *sarama.ConsumerMessage) {
	fmt.Println("record", message.Offset, string(message.Value))
}

type groupHandler struct{}

func (groupHandler) Setup(sarama.ConsumerGroupSession) error {
	fmt.Println("assigned")
	return nil
}

func (groupHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (groupHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		session.MarkMessage(message, "")
		printRecord(message)
	}
	return nil
}

// consumeRecords stays a member of the group until standard input ends.
func consumeRecords(brokers []string, config *sarama.Config, topic string, groupID string) {
	group, err := sarama.NewConsumerGroup(brokers, groupID, config)
	exitOnError(err)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		exitOnError(err)
		cancel()
	}()
	for ctx.Err() == nil {
		exitOnError(group.Consume(ctx, []string{topic}, groupHandler{}))
	}
	exitOnError(group.Close())
}

func main() {
	version, brokers, topic, action := os.Args[1], strings.Split(os.Args[2], ","), os.Args[3], os.Args[4]
	config := sarama.NewConfig()
	if version != "default" {
		var err error
		config.Version, err = sarama.ParseKafkaVersion(version)
		exitOnError(err)
	}
	switch action {
	case "create":
		createTopic(brokers, config, topic)
	case "produce":
		produceRecord(brokers, config, topic, os.Args[5])
	case "produce-idempotent":
		config.Producer.Idempotent = true
		config.Producer.RequiredAcks = sarama.WaitForAll
		config.Net.MaxOpenRequests = 1
		produceRecord(brokers, config, topic, os.Args[5])
	case "read":
		readFirstRecord(brokers, config, topic)
	case "consume":
		consumeRecords(brokers, config, topic, os.Args[5])
	default:
		exitOnError(fmt.Errorf("unknown action %q", action))
	}
}
