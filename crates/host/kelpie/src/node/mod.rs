//! `kelpie node`: joins the protocols to this machine's sockets, files and signals.
//!
//! A node's life: settle its `settings`, take its `claims`, open its folder, serve while `joining` the cluster and after, save, and stop.

mod address;
mod anchor;
mod claims;
mod devices;
mod joining;
pub mod logging;
mod name_cache;
mod secrets;
mod settings;
mod sockets;
mod systemd;

use std::os::unix::process::CommandExt;
use std::pin::pin;
use std::process::Command;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::try_join_all;
use kelpie_env::{Env, Rt};
use kelpie_node::{Config, DrivesConfig, Node};
use kelpie_os::{Destination, NodeThreads, PeerNetwork, RunDirectory};
use tokio::signal::unix::{SignalKind, signal};

pub use devices::DeviceService;
pub use settings::{Flags, VHOST_DIR_HAS_GONE, cores, drive_name};

pub use sockets::{Arriving, declare, noted};

use self::claims::{Claims, FrontEnds};
use self::joining::Joining;
use self::settings::Settings;
use self::sockets::Sockets;
use crate::error::{Context, Result};
use crate::secret::api_key;
use crate::signals::stop_request;

/// How a node is asked to stop serving.
#[derive(PartialEq, Eq)]
enum Ending {
    /// SIGTERM, SIGINT, removal or replacement: dismiss the clients, save their writes, close the API, and exit.
    Stop,
    /// SIGUSR1: the same, but answer peers until told to stop. That lets a whole cluster stop safely.
    Retire,
    /// Removal or replacement of a node that is to rejoin, or a new address: the same as a stop, and then start again.
    Restart,
}

pub async fn run(rt: Rt, mut settings: Settings) -> Result {
    devices::prepare_process(&settings)?;
    let mut stop = pin!(stop_request()?);
    // It would kill the node with no hand-over, and systemd would take that for a clean exit and leave it down.
    let _ignored = signal(SignalKind::hangup()).doing("catch SIGHUP")?;
    let mut retire = signal(SignalKind::user_defined1()).doing("catch SIGUSR1")?;
    let mut ending = Box::pin(async {
        tokio::select! {
            () = &mut stop => Ending::Stop,
            _ = retire.recv() => Ending::Retire,
        }
    });
    logging::start(settings.log_format)?;
    kelpie_os::set_bounds(crate::environment::bounds()?);
    let exports = Rc::new(Joining::default());
    if let Some(timeout) = crate::environment::watchdog_timeout()? {
        rt.spawn(systemd::feed_watchdog(timeout, exports.clone()));
    }
    kelpie_os::shorten_time_slice();
    kelpie_os::reserve_blocking_thread();
    kelpie_os::set_polling(settings.polling);
    rt.spawn(crate::allocator::tend(rt.clone(), settings.cache_size));

    let Claims {
        keyring,
        folder,
        anchor,
        peers,
        heartbeats: socket,
        api,
        certificate,
        front_ends,
        socket_directories,
    } = Claims::take(&rt, &settings)?;
    // The older may have been retired, which only the folder can tell.
    let key = api_key(keyring.secrets().last().expect("a keyring is never empty"));
    let (api, calls) =
        kelpie_http_api::Server::start(api, &key, certificate, &settings.name).doing("start the API")?;
    let version = env!("CARGO_PKG_VERSION");
    tracing::info!(name = settings.name, address = settings.advertise, version, "starting");

    let run_dir = Rc::new(RunDirectory::open(&settings.run_dir, &settings.data));
    let network = PeerNetwork::new(rt.clone(), &keyring);
    let keeper = crate::environment::keeper_thread();
    let threads = NodeThreads::start(
        network.clone(),
        folder.clone(),
        run_dir.clone(),
        settings.gateway_threads,
        keeper,
    )
    .doing("start a thread")?;
    let env =
        Env { rt: rt.clone(), network: network.clone(), folder, anchor, run_dir, threads: threads.clone() };
    let opened = async {
        if settings.rejoin {
            Node::prepare_to_rejoin(&env, &config(&settings, &front_ends))
                .await
                .on("rejoin with", &settings.data)?;
        }
        Node::open(env, config(&settings, &front_ends)).await.on("start on", &settings.data)
    };
    let (opening, heartbeats) = tokio::select! {
        opened = opened => opened?,
        _ = &mut ending => return Ok(()),
    };
    settings.name = opening.name().into();
    calls.set_stored_epoch(opening.membership().history().newest);
    let (stored_tokens, held_secrets) =
        (opening.membership().token_digests(), secrets::ids_in(keyring.clone()));
    let secrets =
        secrets::Secrets::new(&settings.secret_file, keyring.clone(), api.keys(), opening.membership())?;
    let (following, without_secret) = secrets.follow().remote_handle();
    rt.spawn(following);
    let mut without_secret = pin!(without_secret);
    let beat = move |rt: Rt| heartbeats.run(rt.clone(), socket.start(rt));
    kelpie_os::start_event_loop("heartbeats", beat).doing("start a thread")?;
    peers.serve(&keyring, Destination::new(&rt, opening.service()), threads.destinations());

    // Guests are let in only now, or the time limits of their requests would run during a slow start.
    let nbd = kelpie_nbd::Server::new(exports.clone(), front_ends.nbd_options.clone());
    // Before systemd is told, since it then starts the VMs that need these sockets.
    let sockets = Sockets::start(&settings, socket_directories, exports.clone(), nbd.clone());
    if let Err(error) = systemd::notify_ready() {
        tracing::warn!(%error, "cannot tell systemd that the node has started");
    }

    // The rest are kept for VMs.
    let url_connections_max = front_ends.nbd_options.connections_max / 4 * 3;
    let joining = async {
        let node = match opening.join().await {
            // It is already running under its old identity.
            Err(error) if error.calls_for_restart(settings.rejoin) => return start_again(),
            outcome => outcome.doing("join the cluster")?,
        };
        node.limit_url_connections(url_connections_max);
        exports.finish(node.clone());
        node.serve_sockets(sockets.clone()).await;
        node.watch_secret(stored_tokens, held_secrets).await;
        rt.spawn(node.clone().watch_event_loop());
        let caller = node.clone();
        rt.spawn(network.keep_connected(move || caller.peers_of_guests()));
        rt.spawn(name_cache::maintain(
            rt.clone(),
            node.clone(),
            settings.join.clone(),
            settings.data.clone(),
        ));
        rt.spawn(calls.serve(node.clone()));
        tracing::info!(api = %settings.api, "serving");
        tokio::select! {
            // It may only now hear of a removal from before its start, if the first to answer it knew no better.
            // A node that answers is removed only once it is empty, and that one is meant to stop.
            reason = node.until_former() => match reason.calls_for_restart(settings.rejoin && node.has_contents().await) {
                true => Ok(Ending::Restart),
                false => Ok(Ending::Stop),
            },
            () = node.until_abandoned() => start_again(),
        }
    };
    let could_start = async || match exports.node() {
        Some(node) => node.does_folder_work().await,
        None => true,
    };
    // A node that is told to stop gives up joining, and so has nothing to save.
    let ending = async {
        tokio::select! {
            outcome = joining => outcome,
            () = address::until_moved(rt.clone(), &settings, could_start) => Ok(Ending::Restart),
            Err(error) = &mut without_secret => Err(error),
            ending = ending => Ok(ending),
        }
    };
    let (ending, dismissed) = serve_guests(&exports, &nbd, &sockets, front_ends, ending).await?;
    match exports.node() {
        Some(node) => node.shutdown().await,
        None if ending == Ending::Restart => {}
        None => return dismissed,
    }
    // `kelpie down` takes a closed API to mean that the node has handed its logs over.
    drop(api);
    if ending == Ending::Retire {
        stop.await;
    } else if ending == Ending::Restart && stop.now_or_never().is_none() {
        if let Err(error) = dismissed {
            tracing::error!("{error}");
        }
        return start_again();
    }
    dismissed
}

/// Serves until `ending` or a failure, and then dismisses every guest. Also returns how that went, since the node
/// must hand its logs over either way.
async fn serve_guests(
    node: &Rc<Joining>,
    nbd: &Rc<kelpie_nbd::Server<Joining>>,
    sockets: &Sockets,
    FrontEnds { nbd: listeners, .. }: FrontEnds,
    ending: impl Future<Output = Result<Ending>>,
) -> Result<(Ending, Result)> {
    let failure = async {
        try_join_all(listeners.into_iter().map(|listener| nbd.serve(listener))).await.doing("serve disks")?;
        std::future::pending().await
    };
    let (ending, served) = tokio::select! {
        failure = failure => (Ending::Stop, failure),
        ending = ending => (ending?, Ok(())),
    };

    tracing::info!("stopping, once the requests under way are answered");
    if let Some(node) = node.node() {
        node.lift_limits();
    }
    tokio::join!(sockets.stop(), nbd.stop());
    Ok((ending, served))
}

/// Replaces this process by a new one with the same id and command line. It returns only if that fails.
fn start_again<T>() -> Result<T> {
    let program = std::env::current_exe().doing("find this program")?;
    // Linux marks the path so once a package has replaced the file. The new one is what a restart would run too.
    let program = program
        .to_str()
        .and_then(|path| path.strip_suffix(" (deleted)"))
        .map_or(&*program, std::path::Path::new);
    kelpie_os::Log::flush();
    Err(Command::new(program).args(std::env::args_os().skip(1)).exec()).doing("start again")
}

fn config(settings: &Settings, front_ends: &FrontEnds) -> Config {
    let endpoints: Vec<_> = front_ends.nbd.iter().map(|listener| listener.endpoint().clone()).collect();
    let (host, _port) = settings.advertise.rsplit_once(':').expect("an address is HOST:PORT");
    let membership = kelpie_membership::Config {
        name: settings.name.clone(),
        address: settings.advertise.as_str().into(),
        nbd_addresses: settings.nbd.iter().chain(&settings.vm_nbd).map(ToString::to_string).collect(),
        host: settings.host.clone(),
        // A name can follow its node to a machine that it shares, so such a node goes by its hostname.
        host_is_default: settings.host_is_default
            && settings.advertise.parse::<std::net::SocketAddr>().is_ok(),
        rack: settings.rack.clone(),
        weight: settings.weight,
        gateway_only: settings.gateway_only,
        join: settings.join.iter().map(|address| address.as_str().into()).collect(),
        bootstrap: settings.bootstrap,
        convert: settings.convert,
        trust_drives: settings.trust_drives,
        release: kelpie_membership::Release::this(),
        repair_after: settings.repair_after,
    };
    Config {
        membership,
        drives: DrivesConfig {
            data_path: settings.data_path.clone(),
            paths: settings.drives.clone(),
            repair_after: settings.repair_after,
        },
        cache_size: settings.cache_size,
        gateway_threads: settings.gateway_threads,
        balancing: crate::environment::balancing(),
        staging: settings.staging,
        slow_request: settings.slow_request,
        scrub_period: settings.scrub_period,
        url_template: kelpie_nbd::url_template(&endpoints, host, settings.nbd_tls_psk.is_some()),
    }
}
