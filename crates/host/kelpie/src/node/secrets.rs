//! Keeping the node's keys in step with its secret's files, and with the epoch.
//!
//! A node takes the secret that it has had longest, so that no slip with a file cuts it off, and any others only while
//! its files have them. It takes none that the epoch has retired, and stops if that leaves it with none.

use std::cell::RefCell;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use kelpie_http_api::ServerKeys;
use kelpie_membership::{HeldSecrets, Membership, OldSecret, SecretId};
use kelpie_os::{Keyring, Secret};

use crate::error::{Context, Result};
use crate::secret::{api_key, new_secret_path, read_secret, read_secrets, sync_secret, warn_if_exposed};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETIRED: &str = "its secret has been retired; put the cluster's present one there";

fn id_of(secret: &Secret) -> SecretId {
    SecretId(secret.id())
}

fn distinct(secrets: impl IntoIterator<Item = Secret>) -> Vec<Secret> {
    let mut seen = std::collections::BTreeSet::new();
    secrets.into_iter().filter(|secret| seen.insert(secret.id())).collect()
}

pub fn read_keyring(path: &Path) -> Result<Keyring> {
    let (present, new) = read_secrets(path)?;
    warn_if_exposed(path);
    let keyring = Keyring::new(&present);
    keyring.replace(&distinct([present].into_iter().chain(new)));
    Ok(keyring)
}

/// Gives those that it has at each call, oldest first.
pub fn ids_in(keyring: Keyring) -> impl Fn() -> Vec<SecretId> {
    move || keyring.secrets().iter().map(id_of).collect()
}

pub struct Secrets {
    path: PathBuf,
    keyring: Keyring,
    api: ServerKeys,
    membership: Membership,
    /// What the files were last known to have, the newer last.
    in_files: RefCell<Vec<Secret>>,
    /// The secrets that the API was last told of, and how many had been retired then.
    published: RefCell<(Vec<SecretId>, usize)>,
}

impl Secrets {
    /// By its return, the node refuses every secret that its stored epoch has retired.
    pub fn new(path: &Path, keyring: Keyring, api: ServerKeys, membership: Membership) -> Result<Rc<Self>> {
        let (in_files, published) = (keyring.secrets().into(), RefCell::default());
        let this = Rc::new(Self { path: path.into(), keyring, api, membership, in_files, published });
        this.publish()?;
        let asked = this.clone();
        this.membership.answer_for_secrets(move || Box::pin(asked.clone().held_just_now()));
        Ok(this)
    }

    /// Returns only if the node has no secret left, and so takes none.
    pub async fn follow(self: Rc<Self>) -> Result<Infallible> {
        // Apart, since a drive that hangs must not hold a retirement up.
        tokio::select! {
            failure = self.follow_epoch() => failure,
            failure = self.follow_files() => failure,
        }
    }

    async fn follow_epoch(&self) -> Result<Infallible> {
        let mut views = self.membership.views();
        loop {
            // There are no views until the node has joined.
            let _ = tokio::time::timeout(LOOK_EVERY, views.changed()).await;
            self.publish()?;
        }
    }

    /// It believes what two looks in a row have found. Half of a secret would pass for a weak one.
    async fn follow_files(&self) -> Result<Infallible> {
        let (mut last, mut looks) = (Vec::new(), 0_u64);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let files = self.read_files().await;
            let found = files.iter().map(|(_, it)| it.as_ref().map(id_of).map_err(ToString::to_string));
            let found = Vec::from_iter(found);
            looks = if found == last { looks + 1 } else { 1 };
            last = found;
            if looks == 2 {
                self.take_up(files);
                self.publish()?;
            }
        }
    }

    /// Those of the two that are there, the newer last.
    async fn read_files(&self) -> Vec<(PathBuf, Result<Secret>)> {
        let read = |path: PathBuf| {
            // A pipe can be read only once.
            let is_there =
                path.metadata().map_or_else(|it| it.kind() != ErrorKind::NotFound, |it| it.is_file());
            is_there.then(|| read_secret(&path)).map(|secret| (path, secret))
        };
        // In this order, since the new may be moved over the old in between.
        let paths = [new_secret_path(&self.path), self.path.clone()];
        let files = tokio::task::spawn_blocking(move || paths.map(read)).await.expect("a panic aborts");
        files.into_iter().rev().flatten().collect()
    }

    fn take_up(&self, files: Vec<(PathBuf, Result<Secret>)>) {
        let mut in_files = self.in_files.borrow_mut();
        in_files.clear();
        for (path, secret) in files {
            match secret.and_then(|secret| self.vet(secret, &path)) {
                Ok(secret) => in_files.push(secret),
                Err(error) => tracing::warn!("{error}"),
            }
        }
    }

    fn vet(&self, secret: Secret, path: &Path) -> Result<Secret> {
        if self.membership.retired_secrets().ids.contains(&id_of(&secret)) {
            return Err(RETIRED).on("use", path);
        }
        if !self.published.borrow().0.contains(&id_of(&secret)) {
            warn_if_exposed(path);
        }
        Ok(secret)
    }

    /// The cluster may go over to the newest on this word, so a file must have that one now, and be synced. Otherwise a
    /// restart or a power cut would lose it.
    async fn held_just_now(self: Rc<Self>) -> Option<HeldSecrets> {
        let files = self.read_files().await;
        let held = describe(&self.keyring.secrets());
        let has_newest =
            files.into_iter().filter(|(_, it)| it.as_ref().is_ok_and(|it| id_of(it) == held.newest));
        // Both, if both have it, since either may be removed next.
        let paths = Vec::from_iter(has_newest.map(|(path, _)| path));
        if paths.is_empty() {
            return held.older.is_empty().then_some(held);
        }
        let sync =
            move || paths.iter().try_for_each(|path| sync_secret(path).on("sync the secret file", path));
        let synced = tokio::task::spawn_blocking(sync).await.expect("a panic aborts");
        synced.inspect_err(|error| tracing::warn!("{error}")).ok().map(|()| held)
    }

    fn publish(&self) -> Result {
        let retired = self.membership.retired_secrets();
        let is_live = |secret: &Secret| !retired.ids.contains(&id_of(secret));
        let longest_held = self.keyring.secrets().into_iter().find(is_live);
        let in_files = self.in_files.borrow().clone().into_iter().filter(is_live);
        let secrets = distinct(longest_held.into_iter().chain(in_files));
        let Some((newest, older)) = secrets.split_last() else {
            // Other threads answer until the process has ended.
            let nobodys = Secret::generate();
            self.api.replace(&api_key(&nobodys), &[], 0, Vec::new());
            self.keyring.replace(&[nobodys]);
            return Err(RETIRED).on("use", &self.path);
        };
        let state = (Vec::from_iter(secrets.iter().map(id_of)), retired.ids.len());
        if state == *self.published.borrow() {
            return Ok(());
        }
        self.keyring.replace(&secrets);
        let own = describe(&secrets).older.into_iter().map(|it| it.endorsement);
        let endorsements = retired.endorsements.iter().cloned().chain(own).collect();
        let older = Vec::from_iter(older.iter().map(api_key));
        self.api.replace(&api_key(newest), &older, retired.ids.len() as u64, endorsements);
        if !self.published.replace(state).0.is_empty() {
            let (accepted, retired) = (secrets.len(), retired.ids.len());
            tracing::info!(accepted, retired, "the node's secrets have changed");
        }
        Ok(())
    }
}

fn describe(secrets: &[Secret]) -> HeldSecrets {
    let (newest, older) = secrets.split_last().expect("a keyring is never empty");
    let old = |it| OldSecret { id: id_of(it), endorsement: api_key(it).endorse(&api_key(newest)) };
    HeldSecrets { newest: id_of(newest), older: older.iter().map(old).collect() }
}
