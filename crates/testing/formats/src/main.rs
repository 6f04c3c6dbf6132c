//! Keeps a record of each format's layouts, so that none changes unnoticed. `docs/upgrades.md` has the rules.
//!
//! `cargo run -p kelpie-formats` writes the newest format's record, and the tests compare the source with the records.

mod layouts;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

use kelpie_epoch::NEWEST_FORMAT;

use crate::layouts::Layouts;

/// Whatever a node stores, or sends to a node, a relay or a command, is defined under these.
const FOLDERS: [&str; 10] = [
    "base",
    "storage",
    "cluster",
    "disk",
    "host/os",
    "host/vhost",
    "host/client",
    "host/http-api",
    "host/backup/src/format.rs",
    "host/kelpie/src/node/sockets",
];

fn record_path(format: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("records/{format}.txt"))
}

fn title() -> String {
    format!("# Format {NEWEST_FORMAT}, first written by kelpie {}\n", env!("CARGO_PKG_VERSION"))
}

fn layouts_in_source() -> io::Result<BTreeSet<String>> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (mut layouts, mut pending) = (Layouts::default(), Vec::from(FOLDERS.map(PathBuf::from)));
    while let Some(path) = pending.pop() {
        if path.file_stem().is_some_and(|stem| ["tests", "examples", "benches"].iter().any(|it| stem == *it))
        {
            continue;
        } else if crates.join(&path).is_dir() {
            for entry in fs::read_dir(crates.join(&path))? {
                pending.push(path.join(entry?.file_name()));
            }
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let owner = path.iter().nth(1).expect("a crate is two folders down").to_string_lossy();
            let parsed = layouts.add_file(&owner, &fs::read_to_string(crates.join(&path))?);
            parsed.map_err(|error| io::Error::other(format!("{}: {error}", path.display())))?;
        }
    }
    Ok(layouts.finish())
}

fn write_record() -> io::Result<()> {
    let path = record_path(NEWEST_FORMAT);
    if fs::read_to_string(&path).is_ok_and(|record| !record.starts_with(&title())) {
        return Err(io::Error::other(format!(
            "format {NEWEST_FORMAT} belongs to an earlier release; raise NEWEST_FORMAT, as docs/upgrades.md describes"
        )));
    }
    fs::write(path, layouts_in_source()?.iter().fold(title(), |text, line| text + line + "\n"))
}

fn main() -> ExitCode {
    write_record().inspect_err(|error| eprintln!("{error}")).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

#[cfg(test)]
mod tests {
    use kelpie_epoch::OLDEST_FORMAT;

    use super::*;
    use crate::layouts::BY_HAND;

    fn recorded(format: u32) -> BTreeSet<String> {
        fs::read_to_string(record_path(format))
            .unwrap_or_default()
            .lines()
            .skip(1)
            .map(String::from)
            .collect()
    }

    #[test]
    fn the_source_has_exactly_the_layouts_of_its_newest_format() {
        let (source, record) = (layouts_in_source().unwrap(), recorded(NEWEST_FORMAT));
        let gone = record.difference(&source).map(|line| format!("- {line}\n"));
        let changes: String =
            gone.chain(source.difference(&record).map(|line| format!("+ {line}\n"))).collect();
        assert!(
            changes.is_empty(),
            "stored or sent types have changed; run `cargo run -p kelpie-formats`\n{changes}"
        );
    }

    #[test]
    fn the_source_keeps_every_layout_of_the_formats_that_it_can_write() {
        let source = layouts_in_source().unwrap();
        for format in OLDEST_FORMAT..=NEWEST_FORMAT {
            let record = recorded(format);
            let gone: Vec<_> = record.difference(&source).filter(|line| !line.contains(BY_HAND)).collect();
            assert!(
                !record.is_empty() && gone.is_empty(),
                "a new format may only add to {format}, which has {gone:#?}"
            );
        }
    }
}
