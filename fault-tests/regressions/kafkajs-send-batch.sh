#!/usr/bin/env bash
# kafkajs 2.2.4: an awaited sendBatch() to two logs must store the records of both, also if one log's leadership has
# moved to the leader of the other. Needs node and kafkajs.
# Run from the root of a built checkout. Exit status: 0 correct behavior, 1 defect reproduced, 2 setup failure.
set -Eeuo pipefail
source bin/find-jdk.bash; find_jdk
export TIDEMARK_JAVA_HOME=$java_home TIDEMARK_AUTO_BUILD=false
base_port=${BASE_PORT:-8000}
work_directory=$(mktemp -d)
export TIDEMARK_CLUSTER=$work_directory/cluster
remove_cluster() {
  bin/tidemark cluster destroy --yes >/dev/null 2>&1 || true
  rm -rf "$work_directory" "/dev/shm/tidemark-${work_directory##*/}"
}
trap remove_cluster EXIT
trap 'echo "setup failed at line $LINENO" >&2; exit 2' ERR
start_cluster() {
  bin/tidemark cluster start --directory "$TIDEMARK_CLUSTER" --base-port "$base_port" --disk-capacity 256MiB "$@" >/dev/null
}

export NODE_PATH=${TIDEMARK_KAFKA_CLIENTS:-$HOME/.cache/tidemark/kafka-clients}/node_modules
start_cluster --nodes 3 --set leader-balance-interval=off
for log_name in orders payments; do bin/tidemark log create $log_name >/dev/null; done
cat >"$work_directory/main.js" <<'JS'
const { Kafka, logLevel } = require('kafkajs')
const { execSync } = require('child_process')
const runCommand = text => execSync(`bin/tidemark ${text}`).toString()

function moveLeader(logName, nodeId) {
  while (JSON.parse(runCommand(`log status ${logName} --json`)).leader_id !== nodeId) {
    runCommand(`log transfer-leadership ${logName} --node ${nodeId}`)
  }
}

async function runScenario() {
  moveLeader('orders', 1)
  moveLeader('payments', 2)
  const retry = { retries: 100, maxRetryTime: 1000 }
  const kafka = new Kafka({ brokers: [process.argv[2]], requestTimeout: 2000, retry, logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, retry })
  await producer.connect()
  for (let index = 0; index < 3; index++) {
    if (index === 1) moveLeader('payments', 1)
    await producer.sendBatch({
      topicMessages: ['orders', 'payments'].map(topic => ({ topic, messages: [{ value: `${topic}-${index}` }] })),
    })
  }
  const values = runCommand('read payments --values-only').trim().split('\n')
  console.log(`3 calls of sendBatch() resolved; the log payments holds ${values}`)
  process.exit(values.length === 3 ? 0 : 10)
}
runScenario()
JS
node "$work_directory/main.js" "127.0.0.1:$((base_port + 1))" || exit $(($? == 10 ? 1 : 2))
