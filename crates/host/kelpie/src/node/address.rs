//! The addresses by which nodes know each other.
//!
//! What a node advertises goes into the epoch, and every other node then calls it there. So it would sooner not start
//! than guess.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::str::FromStr;
use std::time::Duration;

use kelpie_env::Rt;
use kelpie_os::RESOLVER;

use super::settings::Settings;
use crate::error::{Context, Error, Result};

/// How often a node looks whether its host still has the address that it advertises.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// `HOST:PORT`. The host isn't looked up until it is used.
#[derive(Clone)]
pub struct HostPort(pub String);

impl FromStr for HostPort {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        match text.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(Self(text.into())),
            _ => Err("an address is HOST:PORT"),
        }
    }
}

/// For a node that listens on every interface: the one that leads to the members or, if none is given, the only one.
pub fn reachable_at(listen: SocketAddr, join: &[String]) -> Result<SocketAddr> {
    if !listen.ip().is_unspecified() {
        return Ok(listen);
    }
    let candidates = if join.is_empty() { interfaces(listen)? } else { routes(listen, join)? };
    match Vec::from_iter(candidates)[..] {
        // Not a mistake in the configuration: the network may be late, and the service manager must try again.
        [] => Err(Error::failed(
            "there is no route to other nodes yet; bring the network up, or give --advertise",
        )),
        [ip] => Ok(SocketAddr::new(ip, listen.port())),
        [one, other, ..] => Err(Error::failed(format!(
            "other nodes might reach this one at {one} or at {other}; give --advertise"
        ))),
    }
}

/// Ends once the host has lost the address that the node chose, as to DHCP, and a start would choose another.
///
/// An address that was given is the operator's to change, so its loss is only logged. Nor does it end unless the node
/// `could_start`: guests are served from the new address meanwhile, and would have no node at all.
pub fn until_moved<F: AsyncFn() -> bool>(
    rt: Rt,
    settings: &Settings,
    could_start: F,
) -> impl Future<Output = ()> + use<F> {
    let (listen, join) = (settings.listen, settings.join.clone());
    let is_chosen = settings.advertise_is_default && listen.ip().is_unspecified();
    // Another host's address may be forwarded here, and a name is for the other nodes to resolve.
    let own = settings.advertise.parse::<SocketAddr>().ok().map(|it| it.ip().to_canonical());
    let own = own.filter(|&ip| has_address(ip) == Some(true));
    async move {
        let Some(old) = own else { return std::future::pending().await };
        let (mut is_gone, mut last_choice, mut has_held_back) = (false, None, false);
        loop {
            rt.sleep(LOOK_INTERVAL).await;
            let join = join.clone();
            // It may have to wait for DNS.
            let look = tokio::task::spawn_blocking(move || {
                let is_gone = !has_address(old)?;
                Some((is_gone, (is_gone && is_chosen).then(|| reachable_at(listen, &join))))
            });
            let Ok(Some((is_gone_now, choice))) = look.await else { continue };
            if is_gone_now && !is_gone {
                let way_out = match &choice {
                    Some(Ok(_)) => {
                        "this node will start again at the new one, if its data folder works".into()
                    }
                    Some(Err(error)) => error.to_string(),
                    None => {
                        "bring it back, or set `listen` and `advertise` anew and restart this node".into()
                    }
                };
                tracing::warn!("this host no longer has {old}, at which other nodes call it; {way_out}");
            }
            is_gone = is_gone_now;
            // Twice in a row, since an interface that is being set up again may have others for a moment.
            let choice = choice.and_then(Result::ok).filter(|it| it.ip() != old);
            if let Some(new) = std::mem::replace(&mut last_choice, choice).filter(|&it| Some(it) == choice) {
                if could_start().await {
                    return tracing::warn!(%old, %new, "the host's address has changed, so the node starts again");
                }
                if !std::mem::replace(&mut has_held_back, true) {
                    tracing::warn!(%old, %new, "the data folder fails, so the node keeps running at its old address");
                }
            }
        }
    }
}

/// `None` if the host's addresses can't be listed.
fn has_address(ip: IpAddr) -> Option<bool> {
    Some(if_addrs::get_if_addrs().ok()?.iter().any(|it| it.ip() == ip))
}

fn interfaces(listen: SocketAddr) -> Result<BTreeSet<IpAddr>> {
    let all = if_addrs::get_if_addrs().doing("list this host's addresses")?;
    let external = all.iter().filter(|it| !it.is_loopback() && !it.is_link_local()).map(|it| it.ip());
    Ok(of_one_family(external.filter(|&ip| hears(listen, ip)).collect()))
}

/// This host's ends of the routes to the members.
fn routes(listen: SocketAddr, join: &[String]) -> Result<BTreeSet<IpAddr>> {
    // Connecting a UDP socket consults the routing table, and sends nothing.
    let source = |target: &SocketAddr| -> Option<IpAddr> {
        let socket = UdpSocket::bind((listen.ip(), 0)).ok()?;
        socket.connect(target).and_then(|()| socket.local_addr()).ok().map(|local| local.ip().to_canonical())
    };
    let members: Vec<_> = join.iter().map(|name| RESOLVER.refresh(name)).collect();
    let is_ipv6 = |address: &SocketAddr| address.ip().to_canonical().is_ipv6();
    if listen.is_ipv4() && members.iter().all(|it| !it.is_empty() && it.iter().all(is_ipv6)) {
        return Err(Error::failed(format!(
            "the addresses in `join` are all IPv6, but {listen} is only for IPv4; set `listen` to [::]:{}",
            listen.port()
        )));
    }
    let route =
        |addresses: &Vec<SocketAddr>| addresses.iter().filter_map(source).min_by_key(IpAddr::is_loopback);
    let routes: Vec<_> = members.iter().map(route).collect();
    // Debian maps a host's own name to loopback, so that is used only if every member is known to be there.
    let are_all_local = routes.iter().all(|route| route.is_some_and(|ip| ip.is_loopback()));
    let sources: BTreeSet<_> =
        routes.into_iter().flatten().filter(|ip| are_all_local || !ip.is_loopback()).collect();
    match join.iter().zip(&members).find(|(_, addresses)| sources.is_empty() && addresses.is_empty()) {
        Some((name, _)) => Err(Error::failed(format!(
            "there is no route to other nodes yet, since {name} can't be resolved; check DNS, or give --advertise"
        ))),
        None => Ok(of_one_family(sources)),
    }
}

/// An interface with an address of each family leaves nothing to guess.
fn of_one_family(mut addresses: BTreeSet<IpAddr>) -> BTreeSet<IpAddr> {
    let has_ipv4 = addresses.iter().any(IpAddr::is_ipv4);
    addresses.retain(|ip| ip.is_ipv4() == has_ipv4);
    addresses
}

/// Whether a socket at `listen` gets what is sent to this address of its own host.
fn hears(listen: SocketAddr, local: IpAddr) -> bool {
    listen.ip().to_canonical() == local
        || (listen.ip().is_unspecified() && (listen.is_ipv6() || local.is_ipv4()))
}

/// Refuses an address at which the node evidently won't be heard. Another port, or another host's address, may be
/// forwarded to it.
pub fn check_advertised(advertised: &str, listen: SocketAddr) -> Result {
    let mut addresses = RESOLVER.refresh(advertised);
    if advertised.parse::<SocketAddr>().is_err() {
        // The other hosts resolve this one's name otherwise.
        addresses.retain(|address| !address.ip().is_loopback());
    }
    let is_unheard = |address: &SocketAddr| {
        let is_beside_listener =
            address.port() == listen.port() && !hears(listen, address.ip().to_canonical());
        let is_local_and_unused = || UdpSocket::bind(address).is_ok();
        address.ip().is_unspecified() || address.port() == 0 || (is_beside_listener && is_local_and_unused())
    };
    if addresses.is_empty() || !addresses.iter().all(is_unheard) {
        return Ok(());
    }
    Err(Error::Usage(format!(
        "other nodes would call this one at {advertised}, and not reach it at {listen}; check --advertise and --listen"
    )))
}
