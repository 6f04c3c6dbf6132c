//! Harm to a keeper's files. They must open and take new entries, and own up to whatever they lost.

#![no_main]

use std::collections::BTreeMap;

use bytes::Bytes;
use kelpie_env::Env;
use kelpie_fuzz::files::{Input, Sample};
use kelpie_types::{LogId, Position};
use kelpie_wal::{Key, Wal};

const LENGTHS: [usize; 5] = [100, 0, 4096, 70_000, 5];

fn key(index: usize) -> Key {
    Key { log: LogId(300), position: Position(index as u64) }
}

fn body(index: usize) -> Bytes {
    vec![1 + index as u8; LENGTHS[index]].into()
}

async fn fill(env: Env) {
    let (wal, _) = Wal::open(env.rt.clone(), env.folder.clone(), env.run_dir.marker("wal")).await.unwrap();
    for index in 0..LENGTHS.len() {
        wal.put(key(index), "head".into(), body(index));
        wal.sync().await;
    }
    wal.remove(LogId(300), Position(0)..=Position(0));
    wal.sync().await;
    drop(wal);
    // Opening seals the last frame, so that harm to it can't be taken for a torn write.
    Wal::open(env.rt, env.folder, env.run_dir.marker("wal")).await.unwrap();
}

async fn examine(env: Env, forged: bool) {
    let Ok((wal, recovered)) = Wal::open(env.rt.clone(), env.folder.clone(), env.run_dir.marker("wal")).await
    else {
        return;
    };
    let mut found = BTreeMap::new();
    for (key, _) in &recovered.entries {
        found.insert(*key, wal.read(*key).await);
    }
    if !forged {
        let put = |index| (key(index), Ok(Some(body(index))));
        let all: BTreeMap<_, _> = (0..LENGTHS.len()).map(put).collect();
        assert!(found.iter().all(|(key, body)| body.is_err() || all.get(key) == Some(body)));
        // With every file gone it is simply new.
        let is_exact = found == (1..LENGTHS.len()).map(put).collect();
        assert!(is_exact || recovered.is_damaged() || found.is_empty());
    }
    wal.put(key(0), "head".into(), body(0));
    wal.sync().await;
    assert!(wal.read(key(0)).await == Ok(Some(body(0))) || forged);
}

thread_local!(static SAMPLE: Sample = Sample::new(fill));

libfuzzer_sys::fuzz_target!(|input: Input| {
    let forged = input.forged;
    SAMPLE.with(|sample| sample.harm(&input, async move |env| examine(env, forged).await));
});
