//! Keeping the API's tokens in the epoch.

use kelpie_epoch::{TokenRecord, TokenRole};
use kelpie_membership::Request;
use kelpie_node_api::{Error, KnownToken, Refusal, Role, TokenInfo, TokenList};

use crate::Node;

/// Every node writes them all with each epoch. This allows one for each of 1,000 hosts, and as many again.
const TOKENS_MAX: usize = 2048;

impl Node {
    pub(crate) async fn order_token(&self, token: KnownToken, epoch_seen: u64) -> Result<(), Error> {
        let KnownToken { digest, info: TokenInfo { name, role, node, prefix, expires } } = token;
        let view = self.peers.view();
        if view.tokens.contains_key(&name) {
            return Err(Refusal::NameTaken.into());
        }
        if view.tokens.len() >= TOKENS_MAX {
            return Err(Refusal::TooManyTokens { limit: TOKENS_MAX as u64 }.into());
        }
        let role = match role {
            Role::Viewer => TokenRole::Viewer,
            Role::VmHost => TokenRole::VmHost,
            Role::DiskManager => TokenRole::DiskManager,
            Role::Administrator => TokenRole::Administrator,
        };
        let record = Some(Box::new(TokenRecord { digest, role, node, prefix, expires }));
        // The checks hold as of this view, so any later change to that name must supersede the order.
        self.request(Request::SetToken { name, record }, epoch_seen.min(view.number)).await
    }

    pub(crate) async fn order_revocation(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        if !self.peers.view().tokens.contains_key(name) {
            return Err(Refusal::NoSuchToken.into());
        }
        self.request(Request::SetToken { name: name.into(), record: None }, epoch_seen).await
    }

    pub(crate) async fn next_tokens(&self, epoch: Option<u64>) -> TokenList {
        let mut views = self.peers.views();
        let Ok(view) = views.wait_for(|view| Some(view.number) != epoch).await.map(|view| view.clone())
        else {
            return std::future::pending().await;
        };
        let known = |(name, record): (&String, &TokenRecord)| {
            let TokenRecord { digest, role, node, prefix, expires } = record.clone();
            let role = match role {
                TokenRole::Viewer => Role::Viewer,
                TokenRole::VmHost => Role::VmHost,
                TokenRole::DiskManager => Role::DiskManager,
                TokenRole::Administrator => Role::Administrator,
            };
            KnownToken { digest, info: TokenInfo { name: name.clone(), role, node, prefix, expires } }
        };
        TokenList { epoch: view.number, tokens: view.tokens.iter().map(known).collect() }
    }
}
