# Two protocols on one storage format

This entry records a design study made before the first commit. It compares contracts; nothing was measured.

## Problem

Two promises depend on the wire protocol. A read below the floor must fail with an error that names a snapshot, and a retried append must be stored at most
once, also after the producer restarts. Users also want clients in languages for which we will not write one.

## Options

| Option | For | Against |
| --- | --- | --- |
| Kafka protocol only | Existing clients and benchmarks | No field of a Fetch error reaches the caller of a stock client, so the snapshot cannot be named. A producer's session ends with its process |
| Native protocol only | Expresses every promise | One new client per language, and only our own code could test or benchmark the server |
| Both | Every promise on one protocol, independent clients on the other | Two listeners to maintain |

## Decision

Implement both. The native protocol defines the contract. The Kafka listener translates to it and applies the strictest behaviour that a Kafka client can
represent. Batches are stored in the Kafka RecordBatch v2 layout, so both listeners serve the same bytes without conversion.

Only the native protocol has been built so far; there is no Kafka listener.
