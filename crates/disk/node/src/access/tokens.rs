//! Keeping the API's tokens in the epoch.

use std::rc::Rc;

use kelpie_epoch::{Feature, TokenRecord, TokenRole, View};
use kelpie_membership::Request;
use kelpie_node_api::{Error, KnownToken, Refusal, Role, TokenInfo, TokenList};

use crate::access::lost_secret::LostSecret;
use crate::wiring::context::Context;

/// Every node writes them all with each epoch. This allows one for each of 1,000 hosts, and as many again.
const TOKENS_MAX: usize = 2048;

fn check_room(view: &View, name: &str) -> Result<(), Refusal> {
    if view.tokens.contains_key(name) {
        return Err(Refusal::NameTaken);
    }
    if view.tokens.len() < TOKENS_MAX {
        Ok(())
    } else {
        Err(Refusal::TooManyTokens { limit: TOKENS_MAX as u64 })
    }
}

/// Returns once the view has every epoch that was decided before this was called. Only a decision shows that, so it
/// revokes a name that no token can have.
pub(super) async fn catch_up_with_voters(cx: &Context) -> Result<(), Error> {
    let nothing = Request::SetToken { name: format!("({})", cx.rt().random()), record: None };
    cx.request(nothing, cx.peers.view().number.into()).await
}

/// Creates, revokes and lists tokens. The epoch has their state.
pub(crate) struct Tokens {
    cx: Rc<Context>,
    lost_secret: Rc<LostSecret>,
}

impl Tokens {
    pub fn new(cx: &Rc<Context>, lost_secret: &Rc<LostSecret>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), lost_secret: lost_secret.clone() })
    }

    pub async fn order_token(&self, token: KnownToken, epoch_seen: u64) -> Result<(), Error> {
        let KnownToken { digest, info: TokenInfo { name, role, node, prefix, expires, suspended: _ } } =
            token;
        if check_room(&self.cx.peers.view(), &name).is_err() {
            catch_up_with_voters(&self.cx).await?;
        }
        let view = self.cx.peers.view();
        check_room(&view, &name)?;
        let role = match role {
            Role::Viewer => TokenRole::Viewer,
            Role::VmHost => TokenRole::VmHost,
            Role::DiskManager => TokenRole::DiskManager,
            Role::Administrator => TokenRole::Administrator,
            Role::Mapper if view.allows(Feature::Devices) => TokenRole::Mapper,
            Role::Mapper => {
                let why = "a node of an earlier release couldn't read a mapper's token; run `kelpie cluster upgrade`".into();
                return Err(Refusal::NotReady { why }.into());
            }
        };
        let record = Some(Box::new(TokenRecord { digest, role, node, prefix, expires }));
        // The checks hold as of this view, so any later change to that name must supersede the order.
        self.cx.request(Request::SetToken { name, record }, epoch_seen.min(view.number).into()).await
    }

    /// It goes to the voters even if this node knows no such token, since its view may be old. If they carry it out,
    /// nothing has been done to that name since the view.
    pub async fn order_revocation(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        let view = self.cx.peers.view();
        self.cx
            .request(
                Request::SetToken { name: name.into(), record: None },
                epoch_seen.min(view.number).into(),
            )
            .await?;
        if view.tokens.contains_key(name) { Ok(()) } else { Err(Refusal::NoSuchToken.into()) }
    }

    pub async fn end_suspension(&self, name: &str, epoch_seen: u64) -> Result<(), Error> {
        self.check_tokens().await?;
        let view = self.cx.peers.view();
        let record = view.tokens.get(name).ok_or(Refusal::NoSuchToken)?;
        if !record.role.is_suspended() {
            if self.lost_secret.doubts(&view, record) {
                let why = "its secret was lost, and the voters have yet to suspend it, which takes format 12; try again, \
                    or revoke it and make another";
                return Err(Refusal::NotReady { why: why.into() }.into());
            }
            return Ok(());
        }
        let record =
            Some(Box::new(TokenRecord { role: record.role.with_suspension(false), ..record.clone() }));
        // A revocation since this view supersedes the order.
        self.cx
            .request(Request::SetToken { name: name.into(), record }, epoch_seen.min(view.number).into())
            .await
    }

    /// Returns once the view has every revocation from before the call.
    pub async fn check_tokens(&self) -> Result<(), Error> {
        Box::pin(self.cx.membership.check_tokens()).await.map_err(|_| Error::Unavailable)
    }

    pub async fn next_tokens(&self, epoch: Option<u64>) -> TokenList {
        let mut views = self.cx.peers.views();
        let Ok(view) = views.wait_for(|view| Some(view.number) != epoch).await.map(|view| view.clone())
        else {
            return std::future::pending().await;
        };
        let known = |(name, record): (&String, &TokenRecord)| {
            let TokenRecord { digest, role, node, prefix, expires } = record.clone();
            let suspended = role.is_suspended() || self.lost_secret.doubts(&view, record);
            let role = match role {
                TokenRole::Viewer | TokenRole::SuspendedViewer => Role::Viewer,
                TokenRole::VmHost | TokenRole::SuspendedVmHost => Role::VmHost,
                TokenRole::DiskManager | TokenRole::SuspendedDiskManager => Role::DiskManager,
                TokenRole::Administrator | TokenRole::SuspendedAdministrator => Role::Administrator,
                TokenRole::Mapper | TokenRole::SuspendedMapper => Role::Mapper,
            };
            KnownToken {
                digest,
                info: TokenInfo { name: name.clone(), role, node, prefix, expires, suspended },
            }
        };
        TokenList { epoch: view.number, tokens: view.tokens.iter().map(known).collect() }
    }
}
