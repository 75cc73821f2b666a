# 68 Identities and rights

## Problem

Three listeners need the same answer to "may this identity do this", the answer must not depend on the metadata log's
majority, and a decision record is worth little if a client can name its own actor.

## Where the check is

| Option | Result |
| --- | --- |
| A check in each listener | Three tables of requests to keep equal |
| A check in the replicated state of each log | Exact order of revocations, but a grant on `orders.*` becomes one entry per log, and none for a log that does not exist yet |
| One guard in front of the native request handler | Chosen. Kafka wraps its in-process connection in the guard; HTTP opens connections on behalf of the user, which the receiving node checks |

A request type that `Permissions` does not list is for nodes only. The actor is replaced by the name of the record
component rather than in a switch: the first version had a switch, and within minutes two new requests with an actor
were missing from it.

## Stale copies

Each node enforces its own copy, which it stores in its data directory. Two cases needed more:

- A client that has just been granted a right may reach a node that has not applied the grant. Waiting for all nodes
  on each grant fails when one is down. Instead a node passes a read barrier on the metadata log before it denies. All
  denials share one barrier, and allowed requests never wait. If the barrier turns the denial into a permission, the
  client is told to retry, because running the request late would reorder it with later appends.
- A node with an empty disk replays old records, which grant rights that were revoked since. It honors no grant or
  token until it has reached the end of the log once.

## Refusals

A refusal at the handshake first looked to the client like an unreachable node: a wrong token cost the whole 30 s
timeout, and a following reader would have retried forever. Failing on the first refusal would let one node with an
expired certificate fail calls that four others could serve. A call now fails when most of its candidates refuse.

The tests found that an untrusted server certificate still took 30 s and said "General OpenSslEngine problem": Netty
fails the queued write before it reports the exception. The handshake's completion event comes earlier and has the cause.

The client half of the version handshake was merged 15 minutes before the node half, and no cluster could start in
between. The node half has to come first, as it must in a rolling upgrade.

## Check on a running cluster

Three processes with TLS, and five users who each had every right but one. With the Java client, kafka-clients 4.4.0
and curl, each user was denied exactly the missing right and allowed the others. The Kafka protocol has no snapshots.
No token appeared in any file of the cluster.
