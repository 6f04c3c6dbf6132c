//! Whether backups' packs are whole, found out with as little reading as will do.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};

use crate::chain::{Links, Plan};
use crate::error::Result;
use crate::format::{BLOCK, DATA, File, Id, Increment, Lengths, count_blocks};
use crate::{Key, PACKS_AT_ONCE, Progress, Repository, SMALL_FILES_AT_ONCE};

/// What is wrong with each of some packs, in words that name its file.
pub type Flaws = BTreeMap<(Id, usize), String>;

/// It remembers what it has seen, so one serves for all the backups of a disk.
pub struct Inspection<'a> {
    repository: &'a Repository,
    key: Option<&'a Key>,
    links: Links,
    folders: BTreeMap<Id, Folder>,
    /// The packs that have been read, each with its flaw if it has one.
    verdicts: BTreeMap<(Id, usize), Option<String>>,
}

/// The lengths of one increment's packs.
struct Folder {
    listed: Lengths,
    when_whole: Lengths,
}

impl<'a> Inspection<'a> {
    pub fn new(repository: &'a Repository) -> Self {
        Self { key: repository.key.as_ref(), ..Self::keyless(repository) }
    }

    /// For backups that have any key, or none.
    pub fn keyless(repository: &'a Repository) -> Self {
        Self {
            repository,
            key: None,
            links: Links::new(),
            folders: BTreeMap::new(),
            verdicts: BTreeMap::new(),
        }
    }

    pub async fn authentic_plan(&mut self, id: Id) -> Result<Plan> {
        let plan = self.plan(id).await?;
        self.repository.authenticate_chain(id, &self.links).map(|()| plan)
    }

    /// As it was read for a plan that has been made.
    pub fn record(&self, id: Id) -> &Increment {
        &self.links[&id].0
    }

    pub async fn plan(&mut self, id: Id) -> Result<Plan> {
        self.repository.plan(id, &mut self.links).await
    }

    /// Reads only the packs that aren't listed at a length at which they were whole.
    pub async fn measure(&mut self, plan: &Plan) -> Result<Flaws> {
        let mut ids =
            Vec::from_iter(plan.keys().map(|&(id, _)| id).filter(|id| !self.folders.contains_key(id)));
        ids.dedup();
        let repository = self.repository;
        let folders = stream::iter(ids).map(async |id| Result::Ok((id, Folder::of(repository, id).await?)));
        self.folders.extend(folders.buffered(SMALL_FILES_AT_ONCE).try_collect::<Vec<_>>().await?);
        let doubted = plan.keys().copied().filter(|(id, number)| !self.folders[id].vouches_for(*number));
        self.read(doubted.collect()).await
    }

    pub async fn read(&mut self, packs: Vec<(Id, usize)>) -> Result<Flaws> {
        let judge =
            async |&(id, number)| match self.repository.check_pack(File::Pack(id, number), self.key).await {
                Err(error) if !error.is_damage() => Err(error),
                outcome => Ok(((id, number), outcome.err().map(|error| error.to_string()))),
            };
        let unread = packs.iter().filter(|pack| !self.verdicts.contains_key(pack));
        let verdicts: Vec<_> =
            stream::iter(unread).map(judge).buffer_unordered(PACKS_AT_ONCE).try_collect().await?;
        self.verdicts.extend(verdicts);
        Ok(packs.into_iter().filter_map(|pack| Some((pack, self.verdicts[&pack].clone()?))).collect())
    }

    /// Reads every pack. One that can't be read has a flaw too, unless the whole store is out of reach.
    pub async fn read_all(&mut self, plan: &Plan, progress: Progress<'_>) -> Result<Flaws> {
        let (repository, weigh) = (self.repository, |pack| count_blocks(&plan[&pack]) * BLOCK);
        let unread = Vec::from_iter(plan.keys().copied().filter(|pack| !self.verdicts.contains_key(pack)));
        let key = self.key;
        let (mut done, total) = (0, unread.iter().copied().map(weigh).sum());
        let judge = async |pack @ (id, number)| match repository.check_pack(File::Pack(id, number), key).await
        {
            Ok(()) => Ok((pack, None)),
            Err(error) => repository.blame_file(error).await.map(|flaw| (pack, Some(flaw.to_string()))),
        };
        let mut verdicts = stream::iter(unread).map(judge).buffer_unordered(PACKS_AT_ONCE);
        while let Some((pack, flaw)) = verdicts.try_next().await? {
            self.verdicts.insert(pack, flaw);
            done += weigh(pack);
            progress(done, total);
        }
        self.read(plan.keys().copied().collect()).await
    }

    /// Stores the lengths of the whole packs that `measure` had to read, so that the next needn't. Gives those of `newest`.
    pub async fn save_lengths(self, newest: Id) -> Result<Lengths> {
        let mut of_newest = Lengths::new();
        for (id, Folder { listed, when_whole }) in self.folders {
            let mut lengths = when_whole.clone();
            lengths.extend(
                listed.iter().filter(|&(&number, _)| self.verdicts.get(&(id, number)) == Some(&None)),
            );
            if lengths != when_whole {
                self.repository.write(File::Lengths(id), lengths.clone()).await?;
            }
            if id == newest {
                of_newest = lengths;
            }
        }
        Ok(of_newest)
    }
}

impl Folder {
    async fn of(repository: &Repository, id: Id) -> Result<Self> {
        let when_whole = match repository.read(File::Lengths(id)).await {
            Err(error) if error.is_damage() => Lengths::new(),
            lengths => lengths?,
        };
        let of_pack =
            |(file, length)| if let File::Pack(_, number) = file { Some((number, length)) } else { None };
        let listed =
            repository.list(&format!("{DATA}/{id}")).await?.into_iter().filter_map(of_pack).collect();
        Ok(Self { listed, when_whole })
    }

    fn vouches_for(&self, number: usize) -> bool {
        self.listed.get(&number).is_some_and(|length| self.when_whole.get(&number) == Some(length))
    }
}
