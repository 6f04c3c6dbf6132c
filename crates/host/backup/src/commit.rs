//! The steps by which an increment begins, gets a name, and loses it.
//!
//! They take no lock, so a command that dies or pauses holds nobody up. Three rules take its place:
//!
//! - A backup writes first and looks second, and a prune does the reverse. A new increment names itself as its parent's
//!   child, and then looks for the parent's tombstone. So either the prune finds the child, or the child gives up.
//! - An increment's outcome is written only once. So a backup can't both succeed and be given up.
//! - Only a tombstone ends a backup, and that goes by id. A store can't delete a file on condition, so a late request may
//!   take the manifest of a name's next backup. The next prune puts that back, from its outcome.

use bytes::Bytes;

use crate::Repository;
use crate::error::{Error, Result};
use crate::format::{Backup, Contents, DATA, File, Id, Increment, Index, spare_name};

impl Repository {
    pub(crate) async fn announce(&self, id: Id, increment: &Increment, index: &Index) -> Result {
        let signature = self.key.as_ref().map(|key| key.sign(&increment.signed_part(id, index)));
        self.write(File::Increment(id), Increment { signature, ..increment.clone() }).await?;
        self.enter(increment.entries(id)).await?;
        if let Some(parent) = increment.parent {
            let mut number = 0;
            while !self.claim(File::Child(parent, number), &id).await? {
                number += 1;
            }
            if !self.is_unpruned(parent).await? {
                self.delete(&File::Increment(id)).await?;
                return Err(Error::Superseded);
            }
        }
        self.write(File::Index(id), index.clone()).await.map(drop)
    }

    /// All that have begun to build on an increment, but for release 0.2.0's. Only a listing finds those.
    pub(crate) async fn children(&self, id: Id) -> Result<Vec<Id>> {
        let mut children = Vec::new();
        for number in 0.. {
            match self.try_read(File::Child(id, number)).await {
                Ok(Some(child)) => children.push(child),
                Ok(None) => break,
                Err(Error::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(children)
    }

    pub(crate) async fn commit(&self, backup: &Backup) -> Result {
        let id = backup.id();
        self.name(backup).await?;
        // An outcome is deleted with its increment, so that alone proves nothing.
        if self.claim(File::Outcome(id), backup).await? && self.is_unpruned(id).await? {
            return Ok(());
        }
        self.unname(backup).await?;
        Err(Error::Superseded)
    }

    pub(crate) async fn has_succeeded(&self, name: &str) -> Result<bool> {
        let Some(backup) = self.manifest(name).await? else { return Ok(false) };
        Ok(self.outcome(backup.id()).await?.is_some() && self.is_unpruned(backup.id()).await?)
    }

    /// Says whether the name is a backup's that has succeeded. If its command died between its manifest and its outcome,
    /// or a prune's between its tombstone and its manifest, this takes the step that was left.
    pub(crate) async fn settle(&self, name: &str) -> Result<bool> {
        let Some(backup) = self.manifest(name).await? else { return Ok(false) };
        if !self.is_unpruned(backup.id()).await? {
            return self.unname(&backup).await.map(|()| false);
        }
        if self.outcome(backup.id()).await?.is_some() {
            return Ok(true);
        }
        match self.commit(&backup).await {
            Err(Error::Superseded) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Deletes what a run went on sending after its increment had been given up and freed. Nothing leads to those files.
    pub(crate) async fn clear_if_forgotten(&self, id: Id) -> Result {
        if self.exists(File::Increment(id)).await? || self.exists(File::Index(id)).await? {
            return Ok(());
        }
        for file in self.list(&format!("{DATA}/{id}")).await?.keys() {
            self.delete(file).await?;
        }
        self.in_directory(move |root| crate::directory::clear_away(root, id)).await.map(drop)
    }

    /// Gives a backup its manifest back, unless it has been pruned. If its name has been taken, it gets another.
    pub(crate) async fn reinstate(&self, mut backup: Backup) -> Result {
        let mut outcome = self.name(&backup).await;
        if let Err(Error::NameTaken(name)) = outcome {
            backup.manifest.name = spare_name(&name, backup.id());
            backup.first_name = Some(name);
            outcome = self.name(&backup).await;
        }
        match outcome {
            Ok(()) if !self.is_unpruned(backup.id()).await? => self.unname(&backup).await,
            Err(Error::Superseded) => Ok(()),
            outcome => outcome,
        }
    }

    /// The backup that an increment has become, if it is known to have.
    pub(crate) async fn outcome(&self, id: Id) -> Result<Option<Backup>> {
        match self.try_read(File::Outcome(id)).await {
            // That includes the empty file of one that was given up.
            Err(Error::Damaged { .. }) => Ok(None),
            outcome => outcome,
        }
    }

    /// Gives up an increment that was seen to have no manifest, unless its backup has succeeded after all.
    pub(crate) async fn abandon(&self, id: Id) -> Result {
        let file = File::Outcome(id);
        if !self.put_new(&file, Bytes::new()).await? {
            match self.try_read::<Backup>(file.clone()).await {
                Ok(Some(_)) if self.exists(File::Increment(id)).await? => return Ok(()),
                // S3 also refuses a write while a rival's is under way, and that may be the backup's success.
                Ok(None) if self.is_unpruned(id).await? => {
                    return Err(Error::Contended { file: self.url_of(&file) });
                }
                Ok(_) | Err(Error::Damaged { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.write_tombstone(id).await
    }

    /// Ends this very backup, whichever has its name by now. A collection frees its space.
    pub(crate) async fn remove(&self, backup: &Backup) -> Result {
        self.write_tombstone(backup.id()).await?;
        self.unname(backup).await
    }

    async fn name(&self, backup: &Backup) -> Result {
        if !self.is_unpruned(backup.id()).await? {
            return Err(Error::Superseded);
        }
        let has_it = self.claim(File::Manifest(backup.name().into()), backup).await?;
        if has_it { Ok(()) } else { Err(Error::NameTaken(backup.name().into())) }
    }

    async fn unname(&self, backup: &Backup) -> Result {
        if self.is_named(backup.id(), backup.name()).await? {
            self.delete(&File::Manifest(backup.name().into())).await?;
        }
        Ok(())
    }

    /// Writes a file unless it is there, and says whether it has these contents now.
    async fn claim<T: Contents + PartialEq>(&self, file: File, contents: &T) -> Result<bool> {
        if self.put_new(&file, file.seal(contents)).await? {
            return Ok(true);
        }
        match self.try_read::<T>(file).await {
            Ok(Some(found)) => Ok(found == *contents),
            // A prune has just deleted it, or a rival's write is under way and may yet fail.
            Ok(None) => Err(Error::Superseded),
            Err(Error::Damaged { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
