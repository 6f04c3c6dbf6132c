//! Edited copies of real requests, into a whole node. Each must be answered, within the size limit.
//!
//! The cluster is thrown away soon after: members are trusted not to lie, so what a well-formed lie
//! does to it later is no failure.

#![no_main]

use std::collections::BTreeMap;

use arbitrary::Arbitrary;
use bytes::Bytes;
use kelpie_env::{MESSAGE_SIZE_MAX, Service};
use kelpie_fuzz::Splice;
use kelpie_fuzz::cluster::{Cluster, work};
use kelpie_peers::Kind;
use kelpie_types::codec;

#[derive(Arbitrary, Debug)]
struct Message {
    kind: u8,
    /// Which real request of that kind to start from, counting from the latest.
    example: u8,
    splices: Vec<Splice>,
}

/// How much of a request is left alone, so that it gets as far as a handler.
fn envelope_length(request: &[u8]) -> usize {
    let numbers = codec::decode_prefix::<(u8, [u64; 4])>(request);
    if request[0] == kelpie_membership::SERVICE { 1 } else { request.len() - numbers.unwrap().1.len() }
}

libfuzzer_sys::fuzz_target!(|messages: Vec<Message>| {
    crc_fast::set_blind(true);
    let cluster = Cluster::start();
    cluster.run(work(&cluster)).unwrap();
    let mut by_kind = BTreeMap::<u8, Vec<(usize, Bytes)>>::new();
    for (node, requests) in cluster.requests.iter().enumerate() {
        for request in requests.take() {
            by_kind.entry(request[0]).or_default().push((node, request));
        }
    }
    for Message { kind, example, splices } in messages {
        // A kind that the work didn't use borrows another's envelope and body.
        let is_of_runs = [Kind::StageRuns as u8, Kind::ReadRuns as u8].contains(&kind);
        let kind = if is_of_runs { kind } else { kind % 64 };
        let examples = by_kind.range(..=kind).next_back().expect("membership is kind 0").1;
        let (node, request) = &examples[examples.len() - 1 - usize::from(example) % examples.len()];
        let (envelope, body) = request.split_at(envelope_length(request));
        let mut body = body.to_vec();
        splices.iter().for_each(|splice| splice.apply(&mut body));
        let reply =
            cluster.run(cluster.nodes[*node].handle([&[kind], &envelope[1..], &body].concat().into()));
        assert!(reply.size() <= MESSAGE_SIZE_MAX);
        // These store bytes that only their writer understands, and it trusts what it reads back.
        if [Kind::Brief, Kind::Append, Kind::Merge].iter().any(|&storing| storing as u8 == kind) {
            break;
        }
    }
});
