//! `kelpie token`.

use kelpie_client::{Client, NewToken};
use kelpie_node_api::{Refusal, TokenInfo};

use crate::error::{Error, Result};
use crate::output::{Output, headed, note};
use crate::units::{Span, date};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Role {
    /// Sees names, sizes and status
    Viewer,
    /// Also reserves and releases disks at its own node
    #[value(alias = "host")]
    VmHost,
    /// Sees as a viewer does, and maps disks as block devices
    Mapper,
    /// Does anything to disks, and nothing to the cluster
    #[value(alias = "manager")]
    DiskManager,
    /// Does anything
    #[value(alias = "admin")]
    Administrator,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new token, for KELPIE_TOKEN or `Authorization: Bearer`; it is shown only once
    Create {
        name: String,
        #[arg(long)]
        role: Role,
        /// A vm-host's own node [default: the token's name], or a mapper's only one [default: any]
        #[arg(long)]
        node: Option<String>,
        /// Confine it to the disks whose names begin with this
        #[arg(long)]
        prefix: Option<String>,
        /// How long it lasts, such as 90d [default: until it is revoked]
        #[arg(long, value_name = "DURATION")]
        expires: Option<Span>,
    },
    /// List the tokens, without their secrets
    #[command(visible_alias = "ls")]
    List,
    /// Let suspended tokens work again, after a restore or `accept-loss`: say that they had not been revoked
    Confirm {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// End a token for good
    Revoke { name: String },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        match self {
            Self::Create { name, role, node, prefix, expires } => {
                if expires.is_some_and(|span| span.subsec_nanos() > 0 || span.as_secs() > u32::MAX.into()) {
                    return Err(Error::Usage("--expires takes whole seconds, up to 136 years".into()));
                }
                let role = match role {
                    Role::Viewer => kelpie_node_api::Role::Viewer,
                    Role::VmHost => kelpie_node_api::Role::VmHost,
                    Role::Mapper => kelpie_node_api::Role::Mapper,
                    Role::DiskManager => kelpie_node_api::Role::DiskManager,
                    Role::Administrator => kelpie_node_api::Role::Administrator,
                };
                let expires_in = expires.map(|span| span.as_secs() as u32);
                let issued = client.create_token(&NewToken { name, role, node, prefix, expires_in }).await?;
                if !output.json {
                    note("Keep this token now, since it can't be shown again.");
                }
                output.deliver(&issued, |issued| issued.token.clone()).map_err(|error| {
                    let name = &issued.info.name;
                    Error::Unfinished(format!(
                        "{error}\nRun `kelpie token revoke {name}`, and make it again."
                    ))
                })
            }
            Self::List => output.show(&client.tokens().await?, |tokens| describe(tokens)),
            Self::Confirm { names } => {
                let known = client.tokens().await.map_err(kelpie_client::ClientError::in_change)?;
                if let Some(name) = names.iter().find(|&name| known.iter().all(|it| it.name != *name)) {
                    return Err(Error::failed(format!("{name}: {}", Refusal::NoSuchToken)));
                }
                for name in &names {
                    client.confirm_token(name).await?;
                }
                output.done(format!("These tokens work again: {}.", names.join(", ")))
            }
            Self::Revoke { name } => {
                client.revoke_token(&name).await?;
                output.done(format!("The token {name} is revoked."))
            }
        }
    }
}

fn describe(tokens: &[TokenInfo]) -> String {
    let row = |TokenInfo { name, role, node, prefix, expires, suspended }: TokenInfo| {
        let [node, prefix] = [node, prefix].map(|text| text.unwrap_or("-".into()));
        let state = if suspended { "suspended" } else { "-" };
        [name, role.to_string(), node, prefix, expires.map_or("never".into(), date), state.into()]
    };
    headed(["NAME", "ROLE", "NODE", "PREFIX", "EXPIRES", "STATE"], tokens.iter().cloned().map(row))
}
