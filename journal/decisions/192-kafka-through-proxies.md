# Kafka consumers through a read proxy

## Problem

A fetch can name a preferred read replica, but clients follow that only to a broker in their metadata. The Java client also requires it among the partition's replicas.
A client may then send that broker any request.

## Options

| Option | Verdict |
| --- | --- |
| The proxy answers every request | It would need each client's rights for metadata, groups and appends, or a way to act for the client at a node |
| The proxy advertises only Fetch | A client that needs Metadata from it would fail instead of asking another broker |
| **The proxy answers successful fetches, and otherwise closes the connection** | Chosen. Every error and every other answer stays the nodes' |
| List a proxy only after redirecting to it | Metadata may come from another node than the redirect |
| List all proxies | Producers would mostly connect to brokers that do not answer them |
| **List the proxy of the client's host, or else one per rack** | Chosen. Every node computes the same from the announcements and the client's address |

## Stock clients

`ProxyClientsSuite` runs each under TLS with a token.

| Client | Follows the redirect | After a kill of the proxy, or a revoked right |
| --- | --- | --- |
| kafka-clients 4.4.0 | Yes | Continues at the leader; gets the denial |
| librdkafka 2.14 | Yes | The same |
| librdkafka 2.0.2 | Yes | Read nothing and reported nothing for 90 s, when the test gave up |
| kafkajs 2.2.4 | Not tried | Known to stay with a dead replica for five minutes |

We had expected every librdkafka to return to the leader. A node therefore redirects only the first two, which it recognizes by ApiVersions. Versions between 2.0 and 2.14 were not tried.

## Deleted logs

A connection to a proxy resolves a name once, so it never continues in a later log of that name. The node that redirects a client treats every offset as one of the old log
when that client returns after a deletion.
