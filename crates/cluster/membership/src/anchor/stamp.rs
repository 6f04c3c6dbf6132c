//! The folder's half of the anchor: an empty file, whose name says which start last had the folder.
//!
//! Like a [sign](crate::signs) it can't be torn or damaged, takes no room to change, and is left alone by a release
//! that doesn't know it.

use kelpie_env::{FileError, Folder, Rt};
use kelpie_types::NodeId;

const PREFIX: &str = "stamp-";
/// No stamp that is drawn is this.
const NONE: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// What the anchor's marks are filed under: the folder's first id. A new id must not shed the floor.
    pub name: NodeId,
    /// Random, since a start that is cut short would use a count twice.
    pub value: u64,
    /// What the anchor had when this was drawn, and has until it is next saved.
    pub previous: u64,
    /// A separate anchor has been saved.
    pub expects_anchor: bool,
}

impl Stamp {
    /// Of a folder that has never had an anchor.
    pub fn blank(name: NodeId) -> Self {
        Self { name, value: NONE, previous: NONE, expects_anchor: false }
    }

    pub fn is_drawn(self) -> bool {
        self.value != NONE
    }

    /// Whether an anchor with this stamp has seen no start that the folder hasn't.
    pub fn follows(self, anchors: u64) -> bool {
        [self.value, self.previous].contains(&anchors)
    }

    /// For the next start, given the anchor's stamp.
    pub fn next(self, rt: &Rt, anchors: Option<u64>) -> Self {
        let (value, previous) = (rt.random().max(NONE + 1), anchors.unwrap_or(NONE));
        Self { value, previous, expects_anchor: self.expects_anchor && anchors.is_some(), ..self }
    }

    fn file_name(self) -> String {
        let Self { name: NodeId(name), value, previous, expects_anchor } = self;
        format!("{PREFIX}{name:016x}-{value:016x}-{previous:016x}-{}", u8::from(expects_anchor))
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let numbers = file_name.strip_prefix(PREFIX)?.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let [name, value, previous, expects] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let stamp = Self { name: NodeId(name), value, previous, expects_anchor: expects == 1 };
        (stamp.file_name() == file_name).then_some(stamp)
    }

    pub async fn files_in(folder: &dyn Folder) -> Result<Vec<String>, FileError> {
        Ok(folder.list().await?.into_iter().filter(|name| Self::parse(name).is_some()).collect())
    }

    /// Takes the place of the folder's stamps. A crash leaves one of those, or this.
    pub async fn put(self, folder: &dyn Folder) -> Result<(), FileError> {
        let files = Self::files_in(folder).await?;
        for extra in files.iter().skip(1) {
            folder.remove(extra).await?;
        }
        match files.first() {
            Some(present) => folder.rename(present, &self.file_name()).await?,
            None => drop(folder.open(&self.file_name()).await?),
        }
        folder.sync().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_spelling_is_a_stamp() {
        let stamp = Stamp { name: NodeId(10), value: u64::MAX, previous: 3, expects_anchor: true };
        let name = "stamp-000000000000000a-ffffffffffffffff-0000000000000003-1";
        assert_eq!((&*stamp.file_name(), Stamp::parse(name)), (name, Some(stamp)));
        for other in ["stamp-", "stamp-a-b-c-1", &format!("{name}~"), &format!("{name}-0"), &name[1..]] {
            assert_eq!(Stamp::parse(other), None, "{other}");
        }
    }
}
