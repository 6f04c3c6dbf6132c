//! A damaged or missing file is named, and never restored.

use std::fs;
use std::path::PathBuf;

use super::{assert_restores, files_under, repository};
use crate::harness::*;

#[test]
fn any_file_that_is_changed_missing_or_swapped_is_named_and_no_disk_is_left() {
    let cluster = Cluster::start(3);
    let (url, mut image) = (repository(&cluster), cluster.fill("vm", 16 * BLOCK));
    cluster.run(&format!("backup create vm --to {url} --as first"));
    image.scribble(&mut cluster.connect_reserved(0, "vm"), 0, BLOCK);
    cluster.run(&format!("backup create vm --to {url} --as second"));
    cluster.run(&format!("backup prune first --from {url}"));

    let mut files = files_under(&cluster.path("backups"));
    files.retain(|file| file.metadata().unwrap().len() > 0);
    let is_for_prunes =
        |file: &mut PathBuf| ["lengths", "outcome", "child-0"].iter().any(|it| file.ends_with(it));
    let others = Vec::from_iter(files.extract_if(.., is_for_prunes));
    assert_eq!(files.len(), 7, "a manifest, and a record, an index and a pack for each increment");
    for (file, other) in files.iter().zip(files.iter().cycle().skip(2)) {
        let (good, name) =
            (fs::read(file).unwrap(), file.strip_prefix(cluster.path("")).unwrap().to_str().unwrap());
        let mut flipped = good.clone();
        flipped[good.len() / 2] ^= 1;
        for bad in [Some(flipped), Some(fs::read(other).unwrap()), None] {
            let words = match &bad {
                Some(_) => format!("{name} is damaged"),
                None if name.ends_with("second") => "no backup second".into(),
                None => format!("{name} is missing"),
            };
            bad.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
            // Neither this nor the prune is told of any cluster.
            cluster.try_shell(&format!("$KELPIE backup verify second --from {url}")).exits(1).says(&words);
            cluster.try_run(&format!("backup restore second copy --from {url}")).exits(1).says(&words);
            assert_eq!(cluster.names("disk list"), ["vm"]);
            // It must free nothing that is needed once the file is put back.
            cluster.try_shell(&format!("$KELPIE backup prune --from {url}"));
            fs::write(file, &good).unwrap();
        }
    }
    assert_restores(&cluster, &url, "second", &image);

    others.iter().for_each(|file| fs::write(file, "rot").unwrap());
    cluster.run(&format!("backup prune --keep 1 --unfinished --from {url}"));
    cluster.run(&format!("backup verify second --from {url}"));

    files.extend(others);
    files.iter().for_each(|file| fs::write(file, "rot").unwrap());
    cluster.run(&format!("backup create vm --to {url} --as third"));
    assert_eq!(
        cluster.try_run(&format!("backup list --from {url}")).exits(1).says("second").json()[0]["name"],
        "third"
    );
    cluster.run(&format!("backup prune second --unfinished --from {url}"));
    assert!(files.iter().all(|file| !file.exists()));
    assert_restores(&cluster, &url, "third", &image);
}

/// Bug 4380.
#[test]
fn verify_names_a_backup_whose_manifest_is_missing_and_a_prune_puts_that_back() {
    let cluster = Cluster::start(3);
    let url = repository(&cluster);
    cluster.fill("vm", BLOCK);
    for name in ["pruned", "kept", "mislaid"] {
        cluster.run(&format!("backup create vm --to {url} --as {name}"));
    }
    cluster.run(&format!("backup prune pruned --from {url}"));
    cluster.shell("rm backups/backups/mislaid");
    for options in ["", "--disk vm"] {
        let verdict = cluster.try_run(&format!("backup verify --from {url} {options}"));
        assert!(!verdict.exits(1).says("backups/mislaid is missing").stderr.contains("backups/pruned"));
    }
    cluster.run(&format!("backup prune --from {url}"));
    assert_eq!(cluster.names(&format!("backup verify --from {url}")), ["kept", "mislaid"]);
}
