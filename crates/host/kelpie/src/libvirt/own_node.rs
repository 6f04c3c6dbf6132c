//! Which node the hook talks to. It must be this host's, whatever cluster root's other commands would find.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use kelpie_client::Client;

use crate::environment;
use crate::error::{Context, Result};
use crate::node::Flags;
use crate::target::Target;

const PACKAGED_SETTINGS: &str = "/etc/kelpie/kelpie.toml";

/// Flags and the environment win over the package's settings.
pub async fn client(given: &Target) -> Result<Client> {
    let settings = Path::new(PACKAGED_SETTINGS);
    let api = given.api.clone().or(environment::api()?);
    let has_credential = given.secret_file.is_some()
        || environment::secret_file().is_some()
        || environment::token()?.is_some();
    if (api.is_some() && has_credential) || !settings.try_exists().on("look for", settings)? {
        return given.client().await;
    }
    let (served_at, secret_file) = Flags::access_in(settings)?;
    let secret_file = if has_credential { given.secret_file.clone() } else { secret_file };
    Target { api: api.or(served_at.map(reachable)), secret_file, changes: given.changes.clone() }
        .client()
        .await
}

fn reachable(served_at: String) -> String {
    match served_at.parse::<SocketAddr>() {
        Ok(mut address) if address.ip().is_unspecified() => {
            address.set_ip(if address.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
            address.to_string()
        }
        _ => served_at,
    }
}
