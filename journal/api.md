# The management API

**The problem.** The API needs the secret, yet the secret must not cross the network, and the same port serves
Prometheus and a browser, neither of which holds a certificate of ours.

**Chosen, and the only one built: signed plain HTTP.** `docs/api.md` has the protocol. Only thought about:

- *TLS keyed by the secret*, as between nodes. A browser can't use it without a warning page and a client certificate.
- *Signatures over a timestamp.* It saves a round trip, but needs clocks that agree, and a request captured at one
  node could be replayed at the other 599. A nonce from the server is good at that process alone.
- *A table of issued nonces.* Strangers could fill it. Ours prove their own origin, and only spent ones are kept.

Three details are easy to undo by mistake:

- The client adds a salt. Without it, an attacker who hands out an old nonce can answer with the old reply.
- A refused signature or nonce is answered *unsigned*. Were it signed, an attacker could deliver a command, replay it,
  and give the client a true "no" for a command that took effect. So an unsigned answer to a command means "unknown",
  and a harmless call goes first so that a wrong secret still exits 1.
- A disk's contents go over an upgraded connection, not one request per chunk. The disk is then held exactly as long
  as the connection, so a killed `disk export` frees it at once.

The dashboard has its own SHA-256, because browsers withhold `crypto.subtle` from plain-HTTP pages. Its test uses a
host name other than localhost for that reason. Metrics are written by hand: they are two dozen numbers that the node
already keeps, and a registry would only hold copies.
