//! `kelpie node`: joins the protocols to this machine's sockets, files and signals.

mod settings;

use std::io::IsTerminal;
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::pin::pin;

use futures::future::{try_join, try_join_all, try_maybe_done};
use kelpie_env::{Env, Rt};
use kelpie_node::{Config, Node};
use kelpie_os::{DataFolder, HeartbeatSocket, PeerListener, PeerNetwork};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub use settings::Flags;

use self::settings::{LogFormat, Settings};
use crate::error::{Context, Error, Result};
use crate::secret::warn_if_exposed;
use crate::signals::stop_request;
use crate::target::{api_key, read_secret};

/// SIGTERM and SIGINT stop the node. SIGUSR1 does the first half of that, and lets a whole cluster stop
/// safely: the node dismisses its clients, saves their writes and closes its API, but answers its peers.
pub async fn run(rt: Rt, settings: Settings) -> Result {
    let mut stop = pin!(stop_request()?);
    let mut retire = signal(SignalKind::user_defined1()).doing("catch SIGUSR1")?;
    start_logging(settings.log_format)?;
    rt.spawn(crate::allocator::tend(rt.clone()));

    // All that can be refused is taken before anything is changed.
    let secret = read_secret(&settings.secret_file)?;
    std::iter::once(&settings.secret_file)
        .chain(&settings.nbd_tls_psk)
        .for_each(|path| warn_if_exposed(path));
    let tls = settings.nbd_tls_psk.as_deref().map(kelpie_nbd::Tls::from_psk_file).transpose();
    let nbd_options = kelpie_nbd::Options { tls: tls.map_err(Error::failed)?, ..Default::default() };
    let folder = DataFolder::open(rt.clone(), &settings.data).map_err(Error::failed)?;
    let peers = PeerListener::bind(settings.listen).map_err(Error::failed)?;
    let datagrams = HeartbeatSocket::bind(settings.listen, &secret).map_err(Error::failed)?;
    let api = TcpListener::bind(settings.api).doing(format_args!("listen on {}", settings.api))?;
    let nbd_listeners =
        settings.nbd.iter().map(|endpoint| kelpie_nbd::Listener::bind(endpoint).map_err(Error::failed));
    let nbd_listeners = nbd_listeners.collect::<Result<Vec<_>>>()?;
    let vhost =
        settings.vhost_dir.as_deref().map(kelpie_vhost::Folder::open).transpose().map_err(Error::failed)?;
    let (api, calls) =
        kelpie_api::Server::start(api, api_key(&secret), &settings.name).doing("start the API")?;
    tracing::info!(
        name = settings.name,
        address = settings.advertise,
        version = env!("CARGO_PKG_VERSION"),
        "starting"
    );
    if let Err(error) = tell_systemd() {
        tracing::warn!(%error, "cannot tell systemd that the node has started");
    }

    let env = Env { rt: rt.clone(), network: PeerNetwork::new(rt.clone(), &secret), folder };
    let joining = async {
        let (opening, heartbeats) =
            Node::open(env, config(&settings)).await.on("start on", &settings.data)?;
        let beat = move || kelpie_os::run(|rt| heartbeats.run(rt.clone(), datagrams.start(rt)));
        std::thread::Builder::new().name("heartbeats".into()).spawn(beat).doing("start a thread")?;
        peers.serve(&secret, opening.service());
        opening.join().await.doing("join the cluster")
    };
    let node = tokio::select! {
        node = joining => node?,
        () = &mut stop => return Ok(()),
        _ = retire.recv() => return Ok(()),
    };

    rt.spawn(calls.serve(node.clone()));
    let nbd = kelpie_nbd::Server::new(node.clone(), nbd_options);
    let (keep_guests, dismissal) = tokio::sync::oneshot::channel::<()>();
    let mut guests =
        pin!(try_maybe_done(try_join_all(vhost.map(|folder| folder.serve(node.clone(), dismissal)))));
    let serving = async {
        let clients = try_join_all(nbd_listeners.into_iter().map(|listener| nbd.serve(listener)));
        try_join(clients, &mut guests).await.doing("serve disks")?;
        std::future::pending().await
    };
    tracing::info!(api = %settings.api, "serving");
    let retiring = tokio::select! {
        failed = serving => return failed,
        () = &mut stop => false,
        _ = retire.recv() => true,
    };

    tracing::info!("stopping");
    drop(keep_guests);
    let ((), dismissed) = tokio::join!(nbd.stop(), guests);
    let saved = node.shutdown().await.map_err(Error::failed);
    drop(api);
    if retiring {
        stop.await;
    }
    saved.and(dismissed.doing("dismiss the guests"))
}

/// So that `systemctl start` reports bad settings, and the command after it finds the API open.
fn tell_systemd() -> std::io::Result<()> {
    let Some(socket) = std::env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let address = match socket.as_encoded_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&socket),
    };
    UnixDatagram::unbound()?.send_to_addr(b"READY=1", &address?).map(drop)
}

fn config(settings: &Settings) -> Config {
    let membership = kelpie_membership::Config {
        name: settings.name.clone(),
        address: settings.advertise.as_str().into(),
        host: settings.host.clone(),
        rack: settings.rack.clone(),
        weight: settings.weight,
        join: settings.join.iter().map(|address| address.as_str().into()).collect(),
        bootstrap: settings.bootstrap,
        repair_after: settings.repair_after,
    };
    Config { membership, cache_size: settings.cache_size, staging: settings.staging }
}

fn start_logging(format: LogFormat) -> Result {
    let wanted = std::env::var("KELPIE_LOG").unwrap_or("info,raft=warn".into());
    let filter: Targets = wanted.parse().map_err(|error| Error::Usage(format!("KELPIE_LOG: {error}")))?;
    // Reporting a failure to log would panic, and a full log drive must not stop the node.
    let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
    Ok(())
}
