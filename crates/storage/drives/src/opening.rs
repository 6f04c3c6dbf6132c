//! A drive's life: opening it, making sure that it is this cluster's, serving it, and what follows its failure.

use std::path::Path;
use std::rc::Rc;

use futures::FutureExt;
use kelpie_env::{FileError, Folder, Rt, race};
use kelpie_node_api::DriveState;
use kelpie_store::{OpenError, Options, Unloaded};
use kelpie_types::{ClusterId, EpochId};

use crate::Drives;
use crate::drive::{Drive, Volume};
use crate::health::HANGS;
use crate::label::{self, Label};
use crate::placement::Share;
use crate::progress::Tracked;
use crate::registry::Entry;
use crate::scope::Scope;
use crate::seen_damage::SeenDamage;
use crate::timeouts::{OPEN_INTERVAL, REREAD_INTERVAL, START_TIMEOUT};
use crate::unread::Untouched;

#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    #[error("nothing is mounted at {0}, where it was before")]
    NotMounted(String),
    #[error("it isn't empty, and has no label of a Kelpie drive")]
    NotEmpty,
    #[error("it holds the objects of another cluster, {0}")]
    OtherCluster(ClusterId),
    #[error(
        "the cluster was restored to a backup, and this drive is from after that backup ({0}); put back its backup of that time, or empty it"
    )]
    Undone(EpochId),
    #[error(
        "it is of an era that this node hasn't heard of ({0}); if it is a drill's, or from after the backup that the cluster was restored to, empty it"
    )]
    OtherEra(EpochId),
    #[error("{0}")]
    Halted(String),
    #[error(transparent)]
    Store(#[from] OpenError),
    #[error(transparent)]
    File(#[from] FileError),
}

/// A folder that is locked, and is a drive or may become one.
pub struct Claimed {
    pub folder: Rc<dyn Folder>,
    pub label: Option<Label>,
    pub mount_point: String,
}

/// A folder whose store is yet to be loaded.
pub struct Opened {
    pub store: Unloaded,
    untouched: Option<Untouched>,
    folder: Rc<Tracked<dyn Folder>>,
    scope: Rc<Scope>,
}

impl Opened {
    async fn new(rt: Rt, folder: Rc<dyn Folder>, scope: Rc<Scope>) -> Result<Self, OpenError> {
        let folder = Tracked::new(rt.clone(), folder);
        let untouched = Untouched::load(&*folder).await;
        Ok(Self { store: Unloaded::open(rt, folder.clone()).await?, untouched, folder, scope })
    }
}

impl Drives {
    /// Its store shares the keeper's drive, and so its fate: a halt stops the keeper and every drive.
    pub(crate) async fn open_data_directory(&self) -> Result<Opened, OpenError> {
        Opened::new(self.rt.clone(), self.data_folder.clone(), Scope::new(&self.rt)).await
    }

    pub(crate) async fn load(&self, drive: &Drive, opened: Opened) -> Result<Rc<Volume>, OpenError> {
        let Opened { store, untouched, folder, scope } = opened;
        let store = store.load(self.options()).await?;
        let is_untouched = untouched.is_some_and(|note| note.describes(&store));
        let seen_damage = SeenDamage::load(folder.clone(), &store, self.new_finding()).await;
        let volume = Volume::new(store, seen_damage, is_untouched, folder, scope);
        drive.load(volume.clone());
        Ok(volume)
    }

    pub(crate) fn serve_data_directory(self: &Rc<Self>, drive: &Rc<Drive>) {
        self.set_state(drive, DriveState::Ok, None);
        let (this, watched, volume) = (self.clone(), drive.clone(), drive.volume().expect("it was opened"));
        drive.task.replace(Some(self.rt.task(async move {
            futures::join!(
                this.label_store(&volume),
                this.relabel_once_admitted(&volume),
                this.keep_known_whole(&volume),
                this.watch(&watched, &volume)
            );
        })));
    }

    /// Waits until the cluster has had three hosts. Before that it holds nothing, and may be given up.
    async fn label_store(&self, volume: &Volume) {
        let cluster = self.changed.until(|| self.cluster.get().filter(|id| id.is_established())).await;
        // The next start tries again.
        if volume.other_cluster(cluster).is_none()
            && let Err(error) = volume.store.label(cluster).await
        {
            tracing::warn!(%error, "can't label a store");
        }
    }

    pub(crate) fn start(self: &Rc<Self>, drive: &Rc<Drive>, claimed: Option<Claimed>) {
        drive.task.replace(Some(self.rt.task(self.clone().tend(drive.clone(), claimed))));
    }

    async fn tend(self: Rc<Self>, drive: Rc<Drive>, mut claimed: Option<Claimed>) {
        let path = self.path_of(&drive);
        loop {
            let scope = Scope::new(&self.rt);
            let halted = async { Err(Unusable::Halted(scope.halted().await)) };
            let watchdog = self.give_up_if_slow_to_open(&drive).then(|()| std::future::pending());
            let Err(error) = race(race(halted, watchdog), self.serve(&drive, &scope, claimed.take())).await;
            let has_served = matches!(drive.state(), DriveState::Ok | DriveState::Stalled);
            let cause = Some(error.to_string());
            if cause != drive.cause() {
                tracing::warn!(drive = path, %error, "a drive can't be used");
            }
            self.close(&drive, if has_served { DriveState::Failed } else { DriveState::Missing }, cause);
            // Filling a failing drive again would only lose more copies. But the node is no use without any.
            if has_served {
                self.changed.until(|| (!self.has_usable_drive()).then_some(())).await;
            }
            self.rt.sleep(OPEN_INTERVAL).await;
        }
    }

    /// The opening goes on, and the drive is served if it ever ends.
    async fn give_up_if_slow_to_open(&self, drive: &Drive) {
        self.until_wanted().await;
        self.rt.sleep(START_TIMEOUT).await;
        if drive.state() == DriveState::Opening {
            self.set_state(drive, DriveState::Missing, Some(HANGS.into()));
            self.give_up(drive);
        }
    }

    async fn serve(
        &self,
        drive: &Drive,
        scope: &Rc<Scope>,
        claimed: Option<Claimed>,
    ) -> Result<std::convert::Infallible, Unusable> {
        let Claimed { folder, label, mount_point } = match claimed {
            Some(claimed) => claimed,
            None => self.claim(&drive.entry()).await?,
        };
        self.refuse_if_foreign(drive, &*folder, label).await?;
        self.refuse_if_of_other_history(drive, &*folder).await?;
        // A store without a label is never opened, so the label comes first.
        let label = match label {
            Some(label) => label,
            None => {
                let label = Label { cluster: None, share: Share::default() };
                label.save(&*folder).await?;
                label
            }
        };
        let volume = self.load(drive, Opened::new(Rt(scope.clone()), folder, scope.clone()).await?).await?;
        self.changed.notify();

        let cluster = self.until_wanted().await;
        // A bad read may have hidden the store's epoch until now, and an era may begin while it is being adopted.
        self.check_epoch(volume.store.epoch())?;
        let label = self.adopt(&volume, label, cluster).await?;
        self.check_epoch(volume.store.epoch())?;
        volume.share.set(label.share);
        self.set_state(drive, DriveState::Ok, None);
        tracing::info!(
            drive = self.path_of(drive),
            objects = volume.store.usage().objects,
            "serving a drive"
        );
        let keep_records = async {
            self.remember_mount_point(drive, mount_point).await;
            self.keep_label(&volume, label).await;
        };
        futures::join!(
            keep_records,
            self.label_store(&volume),
            self.relabel_once_admitted(&volume),
            self.keep_known_whole(&volume),
            self.watch(drive, &volume)
        );
        unreachable!("a drive is watched for as long as it is open")
    }

    async fn keep_label(&self, volume: &Volume, mut label: Label) {
        loop {
            let current = || Label { cluster: self.cluster.get(), ..label };
            if current() == label && label.is_in_both_files(&*volume.folder).await {
                let changed = self.changed.until(|| (current() != label).then_some(()));
                self.rt.timeout(REREAD_INTERVAL, changed).await.ok();
                continue;
            }
            let next = current();
            if let Err(error) = next.save(&*volume.folder).await {
                tracing::warn!(%error, "can't bring a drive's label up to date");
                self.rt.sleep(OPEN_INTERVAL).await;
                continue;
            }
            label = next;
        }
    }

    /// Opening a store tidies it, so one that may hold another cluster's objects is left alone until this node knows
    /// its own. The data directory's label says that early, so that a start needn't wait to load its drives.
    async fn refuse_if_foreign(
        &self,
        drive: &Drive,
        folder: &dyn Folder,
        label: Option<Label>,
    ) -> Result<(), Unusable> {
        let named = [label.and_then(|label| label.cluster), kelpie_store::peek_cluster(folder).await?];
        let likely = label::cluster_of(&*self.data_folder).await.unwrap_or_default();
        for named in named.into_iter().flatten().filter(|&it| it.is_established() && Some(it) != likely) {
            drive.awaits_cluster.set(true);
            self.changed.notify();
            if !named.matches(self.changed.until(|| self.cluster.get()).await) {
                return Err(Unusable::OtherCluster(named));
            }
        }
        Ok(())
    }

    fn options(&self) -> Options {
        Options { base_memory: self.base_memory(), ..Options::default() }
    }

    pub(crate) async fn claim(&self, entry: &Entry) -> Result<Claimed, Unusable> {
        let path = entry.path.as_ref().expect("the data directory is always open");
        let mount_point = self.mounts.mount_point(path).await?;
        // The empty folder underneath would pass for a new drive, and fill the file system that it is on.
        if let Some(usual) = &entry.mount_point
            && *usual != mount_point
            && Path::new(usual).starts_with(&mount_point)
        {
            return Err(Unusable::NotMounted(usual.clone()));
        }
        let folder = self.mounts.open(path, entry.is_configured).await?;
        let label = Label::load(&*folder).await?;
        if label.is_none() && !Label::may_claim(&*folder).await? {
            return Err(Unusable::NotEmpty);
        }
        Ok(Claimed { folder, label, mount_point })
    }

    /// Labels the drive as this cluster's, unless it is already, or holds another's objects.
    async fn adopt(&self, volume: &Volume, old: Label, cluster: ClusterId) -> Result<Label, Unusable> {
        let usage = volume.store.usage();
        // The store may have been copied in beside a good label.
        if let Some(other) =
            old.other_cluster(cluster).or(volume.other_cluster(cluster)).filter(|_| usage.objects > 0)
        {
            return Err(Unusable::OtherCluster(other));
        }
        if volume.other_cluster(cluster).is_some() {
            volume.store.label(cluster).await?;
        }
        // A copy of another drive would never be preferred to it.
        let is_twin = self.serving().iter().any(|other| other.share.get() == old.share);
        let share =
            if old.cluster.is_none() || is_twin { Share::of(self.rt.random(), usage) } else { old.share };
        let label = Label { cluster: Some(cluster), share };
        if label != old {
            label.save(&*volume.folder).await?;
        }
        Ok(label)
    }

    async fn remember_mount_point(&self, drive: &Drive, mount_point: String) {
        let _command = self.commands.lock().await;
        let entry = Entry { mount_point: Some(mount_point), ..drive.entry() };
        if entry != drive.entry() {
            match self.save_registry(&entry).await {
                Ok(()) => drive.set_entry(entry),
                Err(error) => tracing::warn!(%error, "can't save where a drive is mounted"),
            }
        }
    }
}
