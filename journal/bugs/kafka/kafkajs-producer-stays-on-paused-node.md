# A kafkajs producer stays on a paused node

**Found by** an independent model-run test of the Kafka clients. Release 0.3.0 has it too. **Open:** no server can fix it.

**How it showed.** With the guide's settings, a send was still pending 90 s after its single broker was paused, while the other nodes took appends.

**Cause.** `sendMessages.js` reads Metadata after a closed connection or an error, but not after a timeout. It thus contacts no node that runs.

**Remedy.** With `metadataMaxAge: 10000` the send succeeded in three of three runs.

**Test.** The script `kafkajs-producer-stays-on-paused-node`, which is expected to fail.
