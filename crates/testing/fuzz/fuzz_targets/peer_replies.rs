//! One edited reply, into a whole node that is at work. The work may fail, but no node may crash.

#![no_main]

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_fuzz::Splice;
use kelpie_fuzz::cluster::{Cluster, work};

libfuzzer_sys::fuzz_target!(|input: (u8, Splice, Vec<Splice>)| {
    let ((chosen, first, more), count) = (input, Cell::new(0));
    let cluster = Cluster::start();
    let edit = Rc::new(move |_: &[u8], reply: &mut Vec<u8>| {
        if count.replace(count.get() + 1) == usize::from(chosen) {
            std::iter::once(&first).chain(&more).for_each(|splice| splice.apply(reply));
        }
    });
    cluster.processes.iter().for_each(|process| process.edit_replies(edit.clone()));
    let _ = cluster.run(cluster.world.rt().timeout(Duration::from_secs(40), work(&cluster)));
});
