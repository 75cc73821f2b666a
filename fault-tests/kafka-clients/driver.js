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
  // Unlike consumer.commitOffsets(), this function of eachBatch never retries in a later generation.
  let commitOffsets = null;
  // After the error of one broker's fetch, kafkajs joins while another's is open. Resolving that one's batch would carry
  // the old position into the new generation.
  let joinCount = 0;
  const joinCountsByNodeId = new Map();
  let isBatchCurrent = true;
  consumer.on(consumer.events.FETCH_START, ({ payload }) => joinCountsByNodeId.set(payload.nodeId, joinCount));
  consumer.on(consumer.events.FETCH, ({ payload }) => { isBatchCurrent = joinCountsByNodeId.get(payload.nodeId) === joinCount; });
  consumer.on(consumer.events.GROUP_JOIN, () => {
    joinCount++;
    nextOffset = -1;
    console.log('assigned');
  });
  consumer.on(consumer.events.STOP, () => { nextOffset = -1; });
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || exitWithError(payload.error));
  await consumer.connect();
  await consumer.subscribe({ topics: [topic] });
  await consumer.run({
    autoCommit: false,
    eachBatchAutoResolve: false,
    eachBatch: async ({ batch, commitOffsetsIfNecessary, resolveOffset }) => {
      if (!isBatchCurrent) {
        return;
      }
      resolveOffset(batch.lastOffset());
      commitOffsets = commitOffsetsIfNecessary;
      for (const message of batch.messages) {
        const headers = Object.entries(message.headers).flatMap(([name, value]) => [name, encodeBytes(value)]);
        console.log(['record', message.offset, message.timestamp, encodeBytes(message.key), encodeBytes(message.value),
          ...headers].join(' '));
        nextOffset = Number(message.offset) + 1;
      }
    },
  });
  for await (const offset of readline.createInterface({ input: process.stdin })) {
    const isCommitted = Number(offset) <= nextOffset
      && await commitOffsets({ topics: [{ topic, partitions: [{ partition: 0, offset }] }] }).then(() => true, () => false);
    console.log(isCommitted ? 'committed' : 'uncommitted');
  }
  await consumer.disconnect();
}

const [action, bootstrap, topic, ...rest] = process.argv.slice(2);
const settings = Object.fromEntries(rest.filter((text) => text.includes('='))
  .map((text) => [text.slice(0, text.indexOf('=')), JSON.parse(text.slice(text.indexOf('=') + 1))]));
const kafka = new Kafka({ ...settings, brokers: bootstrap.split(','), logLevel: logLevel.NOTHING });
(action === 'produce' ? produceRecords(kafka, settings, topic) : consumeRecords(kafka, settings, topic, rest[0]))
  .catch(exitWithError);
