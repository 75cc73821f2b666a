// Drives kafkajs; see README.md. The values of settings are JSON, and every options object gets all settings.
const readline = require('node:readline');
const { Kafka, logLevel } = require('kafkajs');

const decodeBytes = (text) => (text === '-' ? null : Buffer.from(text, 'base64'));
const encodeBytes = (bytes) => (bytes == null ? '-' : bytes.toString('base64') || '=');

function exitWithError(error) {
  process.stdout.write(`error ${`${error} ${error.cause ?? ''}`.replaceAll('\n', ' ')}\n`, () => process.exit(1));
}

function parseRecord(line) {
  const [timestamp, key, value, ...fields] = line.split(' ');
  const headers = {};
  for (let index = 0; index < fields.length; index += 2) {
    headers[fields[index]] = decodeBytes(fields[index + 1]);
  }
  return { timestamp, key: decodeBytes(key), value: decodeBytes(value), headers };
}

async function produceRecords(kafka, settings, topic) {
  const producer = kafka.producer(settings);
  const pendingRecords = [];
  let isInputOpen = true;
  readline.createInterface({ input: process.stdin })
    .on('line', (line) => pendingRecords.push(parseRecord(line)))
    .on('close', () => { isInputOpen = false; });
  await producer.connect();
  let count = 0;
  while (isInputOpen || pendingRecords.length > 0) {
    const messages = pendingRecords.splice(0, 500);
    if (messages.length === 0) {
      await new Promise((resolve) => setTimeout(resolve, 5));
      continue;
    }
    // Concurrent calls of send() can give one sequence number to different records.
    const [{ baseOffset }] = await producer.send({ topic, messages, compression: settings.compression });
    messages.forEach((_, index) => console.log(`acknowledged ${count++} ${Number(baseOffset) + index}`));
  }
  await producer.disconnect();
}

async function consumeRecords(kafka, settings, topic, groupId) {
  const consumer = kafka.consumer({ ...settings, groupId });
  let nextOffset = -1;
  let isCommitPending = false;
  let isPaused = false;
  consumer.on(consumer.events.GROUP_JOIN, () => {
    nextOffset = -1;
    // kafkajs retries a pending commit in the new generation, which can move the floor past the position it fetches now.
    isPaused = isCommitPending;
    if (isPaused) {
      consumer.pause([{ topic }]);
    }
    console.log('assigned');
  });
  consumer.on(consumer.events.STOP, () => { isPaused = false; });
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || exitWithError(payload.error));
  await consumer.connect();
  await consumer.subscribe({ topics: [topic] });
  const runOptions = {
    autoCommit: false,
    eachMessage: async ({ message }) => {
      const headers = Object.entries(message.headers).flatMap(([name, value]) => [name, encodeBytes(value)]);
      console.log(['record', message.offset, message.timestamp, encodeBytes(message.key), encodeBytes(message.value),
        ...headers].join(' '));
      nextOffset = Number(message.offset) + 1;
    },
  };
  await consumer.run(runOptions);
  for await (const offset of readline.createInterface({ input: process.stdin })) {
    // commitOffsets() also resolves, without a request, while the consumer is restarting.
    let isCommitted = false;
    const removeListener = consumer.on(consumer.events.COMMIT_OFFSETS, () => { isCommitted = true; });
    if (Number(offset) <= nextOffset) {
      isCommitPending = true;
      await consumer.commitOffsets([{ topic, partition: 0, offset }]).catch(() => {});
      isCommitPending = false;
    }
    removeListener();
    console.log(isCommitted ? 'committed' : 'uncommitted');
    if (isPaused) {
      // A restart takes its position from the server, so the history still checks that answer.
      await consumer.stop();
      await consumer.run(runOptions);
    }
  }
  await consumer.disconnect();
}

const [action, bootstrap, topic, ...rest] = process.argv.slice(2);
const settings = Object.fromEntries(rest.filter((text) => text.includes('='))
  .map((text) => [text.slice(0, text.indexOf('=')), JSON.parse(text.slice(text.indexOf('=') + 1))]));
const kafka = new Kafka({ ...settings, brokers: bootstrap.split(','), logLevel: logLevel.NOTHING });
(action === 'produce' ? produceRecords(kafka, settings, topic) : consumeRecords(kafka, settings, topic, rest[0]))
  .catch(exitWithError);
