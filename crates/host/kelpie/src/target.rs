//! Which node a command talks to, and with what secret or token.

use std::path::PathBuf;

use futures::FutureExt;
use futures::future::select_ok;
use kelpie_client::{Changes, Client, ClientError, Credential, Fault, Key};

use crate::environment;
use crate::error::{Context, Error, Result};
use crate::local::Manifest;
use crate::secret::{api_key, read_credential, read_secret};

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
    /// What the command has changed so far, through any client.
    #[arg(skip)]
    pub changes: Changes,
}

impl Target {
    pub async fn client(&self) -> Result<Client> {
        Ok(self.choose_node().await?.counting(&self.changes))
    }

    /// For a service that must outlive any one node. It asks none of them.
    pub fn clients(&self) -> Result<Vec<Client>> {
        let addresses = match self.api()? {
            Some(apis) => apis.split(',').map(|api| address_in(api).to_owned()).collect(),
            None => match local_cluster()?.filter(|local| !local.nodes.is_empty()) {
                Some(local) => local.nodes.into_iter().take(CANDIDATES_MAX).map(|node| node.api).collect(),
                None => vec![PACKAGED_API.to_owned()],
            },
        };
        let credential = self.credential()?;
        Ok(addresses.iter().map(|address| Client::new(address, credential.clone())).collect())
    }

    /// Of a local cluster, it takes the node whose dashboard `kelpie up` names, and not the first to answer.
    pub async fn first_client(&self) -> Result<Client> {
        let local = if self.api()?.is_none() { local_cluster()? } else { None };
        match local.and_then(|local| local.nodes.into_iter().next()) {
            Some(node) => Ok(Client::new(&node.api, self.credential()?)),
            None => self.client().await,
        }
    }

    /// What isn't given comes from the environment, `kelpie up`'s default folder, or the package.
    async fn choose_node(&self) -> Result<Client> {
        let credential = self.credential()?;
        if let Some(api) = self.api()? {
            return Ok(Client::new(address_in(&api), credential));
        }
        match local_cluster()?.filter(|local| !local.nodes.is_empty()) {
            Some(local) => any_node(&local, &credential).await,
            None => Ok(Client::new(PACKAGED_API, credential)),
        }
    }

    fn api(&self) -> Result<Option<String>> {
        Ok(self.api.clone().or(environment::api()?))
    }

    /// A token wins over a secret that only the environment names, so that nobody has more rights than they meant to.
    fn credential(&self) -> Result<Credential> {
        match environment::token()?.filter(|_| self.secret_file.is_none()) {
            Some(token) => Credential::from_token(&token).doing("use KELPIE_TOKEN"),
            None => read_credential(&self.secret_path()?),
        }
    }

    pub fn key(&self) -> Result<Key> {
        Ok(api_key(&read_secret(&self.secret_path()?)?))
    }

    fn secret_path(&self) -> Result<PathBuf> {
        let secret_file = match self.secret_file.clone().or_else(environment::secret_file) {
            None => local_cluster()?.map(|local| local.secret_file),
            given => given,
        };
        secret_file
            .or_else(|| Some(PathBuf::from(PACKAGED_SECRET)).filter(|path| path.exists()))
            .ok_or(Error::failed(match self.api()? {
                Some(_) => "the API needs the cluster's secret or a token: give --secret-file, or set KELPIE_SECRET_FILE or KELPIE_TOKEN",
                None => "no cluster found: start one with `kelpie up`, or give --api and --secret-file",
            }))
    }
}

fn address_in(api: &str) -> &str {
    api.trim_start_matches("https://").trim_start_matches("http://").trim_end_matches('/')
}

fn local_cluster() -> Result<Option<Manifest>> {
    environment::state_dir().map_or(Ok(None), |dir| Manifest::load(&dir))
}

/// The first to answer, so that a dead or paused node costs no time.
async fn any_node(local: &Manifest, credential: &Credential) -> Result<Client> {
    let attempts = local.nodes.iter().take(CANDIDATES_MAX).map(|node| {
        let client = Client::new(&node.api, credential.clone());
        async { if client.about().await?.joined { Ok(client) } else { Err(Fault::Joining.into()) } }.boxed()
    });
    select_ok(attempts).await.map(|(client, _)| client).map_err(|error| match error {
        ClientError::Fault(
            Fault::Unauthorized | Fault::Expired | Fault::Suspended | Fault::TokenUnchecked,
        ) => error.into(),
        _ => Error::failed(format!("the local cluster isn't serving; `kelpie up` brings it back ({error})")),
    })
}
