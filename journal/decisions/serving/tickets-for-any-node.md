# TLS tickets that any node takes

## The problem

Each node remembered its last 256 sessions. Behind a balancer, and a night later, no tablet ever resumed one.

## What resuming can save

We had counted it as a round trip. In TLS 1.3 it is none: a full handshake also takes one, and the key exchange is done either way.
Early data would save that trip, but clients do not send a POST or an upgrade in it. What is saved is the signature, and the certificate
chain, which is some kilobytes: more than all the rest of an up-to-date reconnect, at 2.4 kB. We did not time it, as our benchmark's
tablets always make a full handshake.

## The keys

| Option | Outcome |
| --- | --- |
| Random keys, passed through the log | Forward secrecy. But a new kind of entry, secrets on every disk, and nothing for a node that is starting. |
| Derived from the cluster secret and the time | Anyone who can connect gets a ticket, and can then try guesses of the secret against it at leisure. |
| **Derived from the cluster secret, the TLS private key and the time** | Chosen. Nodes with different TLS keys do not share tickets. |

Keys change every six hours, which bounds a ticket's life but gives no forward secrecy: whoever learns both secrets can derive them all.
That is harmless to past TLS 1.3 traffic and fatal to TLS 1.2's, so only 1.3 gets tickets.

## Packets

The ticket now shares a packet with the first response, if the request came with the client's last handshake message. Holding it back always
would have been simpler. But a client with Nagle's algorithm then waits for a delayed acknowledgement before it sends its request.

`TCP_DEFER_ACCEPT` would save a wake for each connection, and was not used. A deferred connection is open for the proxy and unseen by us, so
[a node that stops](../cluster/stopping-a-node.md) would reset it.
