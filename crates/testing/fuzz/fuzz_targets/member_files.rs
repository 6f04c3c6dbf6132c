//! Harm to the files that hold a node's identity and epoch. It must start, or say why it can't.

#![no_main]

use std::time::Duration;

use kelpie_env::Env;
use kelpie_fuzz::cluster::membership_config;
use kelpie_fuzz::files::{Input, Sample};
use kelpie_membership::Membership;

async fn run(env: Env) {
    let rt = env.rt.clone();
    let Ok((membership, _heartbeats)) = Membership::open(env, membership_config(0), async |_| Ok(())).await
    else {
        return;
    };
    // A forged epoch can make it a member that waits for others.
    if let Ok(Ok(())) = rt.timeout(Duration::from_secs(10), membership.join(async || {})).await {
        rt.sleep(Duration::from_secs(1)).await;
        membership.problems();
        membership.views().borrow().holders(kelpie_types::Partition(0));
    }
}

thread_local!(static SAMPLE: Sample = Sample::new(run));

libfuzzer_sys::fuzz_target!(|input: Input| SAMPLE.with(|sample| sample.harm(&input, run)));
