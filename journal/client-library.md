# A library for drivers

## The problem

A mapping service, a CSI driver and a platform's plugin all need the API's client, and the steps by which a VM gets a disk and gives it up. The client was in
`kelpie-http-api`, so using it meant building the server and axum. The steps were in the libvirt hook, inside a binary with no library, and took a `Domain`.
A second driver would have copied them, along with their less obvious rules:

- An attach that succeeds isn't enough to start a VM. This node's part may be left from a migration that failed, while the VM runs on at the other.
- A release must check the owner under the command's ticket, since a start that was refused is released too.
- A disk may be renamed while it is attached, so a release goes by its id as well.

## What was done

`kelpie-client` has the calls (`calls/`), what both ends must agree on (`protocol/`), and the steps (`steps.rs`). The server depends on it, and `backup` no longer
depends on the server. The steps take a disk, a node, an owner and a socket, and fail with typed errors, to which the hook adds its advice. No message, exit status,
body or layout changed. In the formats' records, the transfer's types now go by `client`.

| Stayed in the binary | Why |
|---|---|
| Reading which disk a socket serves, and announcing an arrival | they are files beside a node's socket, and not calls |
| Retrying a release for 30 s | it is there because libvirt asks only once, and it covers those files too |
| The order of an arrival: `receive`, and `held_version` if the source is silent | the API's arrival names a libvirt domain and its run |
| `disk attach`, `migrate` and `detach` | each is one `Client::reserve`, so a wrapper would only repeat `ReservationCommand` |

## Options

Only the chosen ones were built. Nothing was timed, since no code of a guest's I/O changed.

- **`Fault` as a response.** Rust lets only the crate of `Fault` implement axum's `IntoResponse` for it. A Cargo feature would have left the handlers alone, but features are
  merged across a workspace, so nothing here would ever build the client without axum. Handlers fail with the server's own `Rejection` instead.
- **A third crate for the protocol** would hide the authority and the transfer's frames from drivers. Both ends ship together, so a public module is enough.

The client still builds OpenSSL, with which it makes the certificate that it trusts.
