//! Suspending the tokens when the cluster goes on with a secret that no `change-secret` led to.
//!
//! A token names the authority of the secret that it was made under, so its holder's `kelpie` then refuses the nodes,
//! and it passes for dead. The epoch has no room for the secret's id, so each node notes the one that it last used with
//! the voters. With no such note it suspects nothing.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::race;
use kelpie_epoch::{Feature, SecretId, TokenRecord, View};
use kelpie_membership::Request;
use kelpie_types::codec;

use crate::access::note_file::NoteFile;
use crate::access::tokens::catch_up_with_voters;
use crate::wiring::context::Context;

const FILE: &str = "secret-id";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each voter syncs its files to answer.
const ASK_VOTERS_EVERY: Duration = Duration::from_secs(3);
/// Each suspension takes an epoch, so the other nodes leave them to the voters for so long.
const VOTERS_HEAD_START: Duration = Duration::from_secs(60);

type Digests = BTreeSet<[u8; 32]>;
/// The secret, and once that has gone, the tokens from before. A later start mustn't count newer ones among those.
type Noted = (SecretId, Option<Digests>);

pub(crate) struct LostSecret {
    cx: Rc<Context>,
    noted: RefCell<Option<Noted>>,
    file: Rc<NoteFile>,
}

impl LostSecret {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        let file =
            NoteFile::new(FILE, "cannot note which secret is in use; if it is lost, revoke every token");
        Rc::new(Self { cx: cx.clone(), noted: RefCell::default(), file })
    }

    /// Whether this node refuses the token, although the epoch may have yet to suspend it.
    pub fn doubts(&self, view: &View, token: &TokenRecord) -> bool {
        let Some((secret, Some(doubted))) = &*self.noted.borrow() else { return false };
        // Otherwise this node only missed a change.
        !view.retired_secrets.ids.contains(secret) && doubted.contains(&token.digest)
    }

    /// Before any token is used. `stored` are the tokens of the epoch that the node started with, and `held` gives its
    /// secrets, oldest first.
    pub async fn start(self: &Rc<Self>, stored: Digests, held: impl Fn() -> Vec<SecretId> + 'static) {
        let noted: Option<Noted> = self.file.load(&self.cx).await.and_then(|body| codec::decode(&body).ok());
        if let Some((secret, doubted)) = noted {
            let now = (!held().contains(&secret)).then(|| doubted.clone().unwrap_or(stored));
            let has_changed = now != doubted;
            self.noted.replace(Some((secret, now)));
            if has_changed {
                self.save().await;
            }
        }
        let this = self.clone();
        self.cx.rt().spawn(async move {
            race(this.until_no_doubt_is_left(), this.suspend_doubted()).await;
            this.follow(held).await
        });
    }

    async fn save(&self) {
        let body = self.noted.borrow().as_ref().map(codec::encode);
        if let Some(body) = body {
            self.file.save(&self.cx, body).await;
        }
    }

    /// One that has been seen suspended may be confirmed, and is then no longer this node's to refuse.
    async fn until_no_doubt_is_left(&self) {
        let _ = (self.cx.peers.views())
            .wait_for(|view| {
                let is_left = |it: &&TokenRecord| self.doubts(view, it) && !it.role.is_suspended();
                let left = Digests::from_iter(view.tokens.values().filter(is_left).map(|it| it.digest));
                let is_over = left.is_empty();
                if let Some((_, Some(doubted))) = &mut *self.noted.borrow_mut() {
                    *doubted = left;
                }
                is_over
            })
            .await;
    }

    /// It never returns. Format 11 can't suspend a token, so there the nodes' own refusals stand until the upgrade.
    async fn suspend_doubted(&self) {
        let cx = &self.cx;
        if !cx.peers.view().voters.contains(&cx.peers.me()) {
            cx.rt().sleep(VOTERS_HEAD_START).await;
        }
        let Some(secret) = self.noted.borrow().as_ref().map(|noted| noted.0) else {
            return std::future::pending().await;
        };
        // During a change, this host alone may have given it up. If the voters have too, only a view from afterwards shows
        // that they haven't retired it.
        while !cx.membership.is_secret_gone(secret).await || catch_up_with_voters(cx).await.is_err() {
            cx.rt().sleep(ASK_VOTERS_EVERY).await;
        }
        loop {
            let view = cx.peers.view();
            let due = view.tokens.iter().find(|(_, it)| self.doubts(&view, it) && !it.role.is_suspended());
            if let Some((name, token)) = due.filter(|_| view.allows(Feature::FreshTokens)) {
                let record =
                    Some(Box::new(TokenRecord { role: token.role.with_suspension(true), ..token.clone() }));
                if cx
                    .request(Request::SetToken { name: name.clone(), record }, view.number.into())
                    .await
                    .is_ok()
                {
                    tracing::warn!(
                        token = name,
                        "suspended a token, since its secret was replaced without `change-secret`"
                    );
                }
            }
            let _ =
                cx.rt().timeout(LOOK_EVERY, cx.peers.views().wait_for(|it| it.number != view.number)).await;
        }
    }

    /// A secret is noted only once the voters have answered under it, so a wrong file on one host is never taken for it.
    async fn follow(&self, held: impl Fn() -> Vec<SecretId>) {
        loop {
            if let Some(&oldest) = held().first()
                && *self.noted.borrow() != Some((oldest, None))
                && self.cx.membership.check_tokens().await.is_ok()
            {
                self.noted.replace(Some((oldest, None)));
                self.save().await;
            }
            self.cx.rt().sleep(LOOK_EVERY).await;
        }
    }
}
