//! `kelpie up` and `kelpie down`: a cluster on one machine, with a process for each node.

mod launch;
mod manifest;
mod process;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::pin::pin;

pub use manifest::Manifest;

use self::launch::Launch;
use crate::environment;
use crate::error::{Context, Error, Result};
use crate::output::{Output, note};
use crate::secret::write_new_secret;
use crate::signals::stop_request;
use crate::units::{Size, Span, count};

#[derive(clap::Args)]
pub struct Folder {
    /// Where the cluster's data, logs and secret live [default: ~/.local/state/kelpie]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Up {
    /// How many nodes; a larger number than last time adds some [default: 6]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    nodes: Option<u16>,
    #[command(flatten)]
    folder: Folder,
    /// Each node takes three ports from here on: peers, API, NBD [default: 7400]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Return once the cluster serves, and leave it running
    #[arg(long)]
    detach: bool,
    #[arg(long, hide = true)]
    vhost: bool,
    /// Passed on to each node
    #[arg(long, value_name = "SIZE", value_parser = as_typed::<Size>)]
    cache_size: Option<String>,
    /// Passed on to each node
    #[arg(long, value_name = "DURATION", value_parser = as_typed::<Span>)]
    repair_after: Option<String>,
}

fn as_typed<T: std::str::FromStr>(text: &str) -> std::result::Result<String, T::Err> {
    text.parse::<T>().map(|_| text.to_owned())
}

impl Folder {
    fn path(&self) -> Result<PathBuf> {
        self.dir
            .clone()
            .or_else(environment::state_dir)
            .ok_or(Error::Usage("there is no home folder; give --dir".into()))
    }

    /// What to add to `kelpie up` or `kelpie down` to mean this folder.
    fn flag(&self) -> String {
        self.dir.as_ref().map(|dir| format!(" --dir {}", dir.display())).unwrap_or_default()
    }
}

pub async fn up(up: Up, output: Output) -> Result {
    let mut stop = pin!(stop_request()?);
    let dir = up.folder.path()?;
    let dir = fs::create_dir_all(&dir).and_then(|()| dir.canonicalize()).on("make the folder", &dir)?;
    let lock = File::create(dir.join("up.lock")).on("write into", &dir)?;
    lock.try_lock()
        .map_err(|_| Error::failed(format!("another `kelpie up` is starting {}", dir.display())))?;

    let previous = Manifest::load(&dir)?;
    let manifest = Manifest::plan(&dir, previous.clone(), &up)?;
    if previous.is_none() && !manifest.secret_file.exists() {
        write_new_secret(&manifest.secret_file).on("write", &manifest.secret_file)?;
    }
    let old_nodes = previous.as_ref().map_or(0, |previous| previous.nodes.len());
    let mut launch = Launch::new(&dir, manifest, old_nodes, up.detach)?;
    let started = tokio::select! {
        started = launch.start() => started,
        () = &mut stop => Err(Error::failed("interrupted")),
    };
    if let Err(error) = started {
        return Err(launch.abandon(previous, error).await);
    }
    drop(lock);
    output.show_changed(&launch.manifest, |manifest| welcome(manifest, &launch.ended, &dir, &up))?;
    if up.detach {
        return Ok(());
    }
    tokio::select! {
        () = launch.watch() => Ok(()),
        () = stop => {
            note("Stopping the nodes.");
            process::stop(&launch.manifest, &launch.manifest.running()).await
        }
    }
}

pub async fn down(folder: Folder, output: Output) -> Result {
    let dir = folder.path()?;
    let mut manifest = Manifest::load(&dir)?
        .ok_or(Error::failed(format!("`kelpie up` has made no cluster in {}; check --dir", dir.display())))?;
    // A copy of a folder names the original's nodes.
    let dir = dir.canonicalize().on("find", &dir)?;
    manifest.nodes.iter_mut().for_each(|node| node.data = dir.join(&node.name));
    let running = manifest.running();
    process::stop(&manifest, &running).await?;
    let stopped = count(running.len() as u64, "node");
    output.done(format!("Stopped {stopped}. `kelpie up{}` brings the cluster back.", folder.flag()))
}

fn welcome(manifest: &Manifest, ended: &BTreeSet<usize>, dir: &Path, up: &Up) -> String {
    let running = manifest.nodes.iter().enumerate().filter(|(index, _)| !ended.contains(index));
    let running: Vec<_> = running.map(|(_, node)| node).collect();
    let (first, last) = (running[0], running[running.len() - 1]);
    let secret = manifest.secret_file.display();
    let setup = match up.folder.dir {
        Some(_) => format!("  export KELPIE_API={} KELPIE_SECRET_FILE={secret}\n", first.api),
        None => String::new(),
    };
    let stop = if up.detach { format!("`kelpie down{}`", up.folder.flag()) } else { "Ctrl-C".into() };
    format!(
        "Kelpie is serving from {nodes} nodes, with data and logs in {dir}. Try:\n\n{setup}  \
         kelpie disk create demo --size 10G\n  \
         qemu-io -f raw \"$(kelpie disk url demo --node {one})\" -c 'write -P 42 0 1M'\n  \
         qemu-io -f raw \"$(kelpie disk url demo --node {other})\" -c 'read -P 42 0 1M'\n  \
         kelpie status\n\n\
         The dashboard is at https://{api}/ and wants what `kelpie dashboard-key` prints.\n\
         {stop} stops the cluster and keeps its data.",
        nodes = running.len(),
        dir = dir.display(),
        one = first.name,
        other = last.name,
        api = first.api,
    )
}
