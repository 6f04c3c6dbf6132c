//! Which node a command talks to, and with what secret.

use std::path::PathBuf;

use futures::FutureExt;
use futures::future::select_ok;
use kelpie_http_api::{Client, Fault, Key};

use crate::environment;
use crate::error::{Error, Result};
use crate::local::Manifest;
use crate::secret::{api_key, read_secret};

/// Where the Debian package's configuration puts them.
const PACKAGED_SECRET: &str = "/etc/kelpie/secret";
const PACKAGED_API: &str = "127.0.0.1:341";
/// How many of a local cluster's nodes are tried.
const CANDIDATES_MAX: usize = 8;

// Clap isn't told of the variables: `node` shares these flags, and KELPIE_API is no address to listen on.
#[derive(Default, clap::Args)]
pub struct Target {
    /// Any node's API; for `node`, the address to serve it on [env: KELPIE_API]
    #[arg(long, global = true, value_name = "HOST:PORT")]
    pub api: Option<String>,
    /// The file that holds the cluster's secret [env: KELPIE_SECRET_FILE]
    #[arg(long, global = true, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
}

struct Found {
    key: Key,
    api: Option<String>,
    local: Option<Manifest>,
}

impl Target {
    pub async fn client(&self) -> Result<Client> {
        let Found { key, api, local } = self.find()?;
        match (api, local) {
            (Some(api), _) => Ok(Client::new(api.trim_start_matches("http://").trim_end_matches('/'), key)),
            (None, Some(local)) if !local.nodes.is_empty() => any_node(&local, &key).await,
            (None, _) => Ok(Client::new(PACKAGED_API, key)),
        }
    }

    pub fn key(&self) -> Result<Key> {
        Ok(self.find()?.key)
    }

    /// What isn't given comes from the environment, `kelpie up`'s default folder, or the package.
    fn find(&self) -> Result<Found> {
        let api = self.api.clone().or(environment::api()?);
        let secret_file = self.secret_file.clone().or_else(environment::secret_file);
        let local = match (&api, &secret_file, environment::state_dir()) {
            (Some(_), Some(_), _) | (_, _, None) => None,
            (_, _, Some(dir)) => Manifest::load(&dir)?,
        };
        let secret_file = secret_file
            .or_else(|| local.as_ref().map(|local| local.secret_file.clone()))
            .or_else(|| Some(PathBuf::from(PACKAGED_SECRET)).filter(|path| path.exists()))
            .ok_or(Error::failed(match api {
                Some(_) => "the API needs the cluster's secret: give --secret-file or set KELPIE_SECRET_FILE",
                None => "no cluster found: start one with `kelpie up`, or give --api and --secret-file",
            }))?;
        Ok(Found { key: api_key(&read_secret(&secret_file)?), api, local })
    }
}

/// The first to answer, so that a dead or paused node costs no time.
async fn any_node(local: &Manifest, key: &Key) -> Result<Client> {
    let attempts = local.nodes.iter().take(CANDIDATES_MAX).map(|node| {
        let client = Client::new(&node.api, key.clone());
        async { if client.about().await?.joined { Ok(client) } else { Err(Fault::Joining.into()) } }.boxed()
    });
    select_ok(attempts).await.map(|(client, _)| client).map_err(|error: kelpie_http_api::ClientError| {
        Error::failed(format!("the local cluster isn't serving; `kelpie up` brings it back ({error})"))
    })
}
