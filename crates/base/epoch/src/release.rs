//! Releases, and the formats that each can read and write. `docs/upgrades.md` has the rules for adding a format.
//!
//! A format covers every byte that nodes store or send to each other. A cluster writes the one in
//! [`Epoch::format`], whatever newer ones its nodes know.

use kelpie_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Member, State};

/// The oldest format that this release can write. It reads an older folder only to convert it.
pub const OLDEST_FORMAT: u32 = 11;
pub const NEWEST_FORMAT: u32 = 12;

/// The program that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    pub oldest_format: u32,
    pub newest_format: u32,
}

impl Release {
    pub fn this() -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").into(),
            oldest_format: OLDEST_FORMAT,
            newest_format: NEWEST_FORMAT,
        }
    }

    pub fn has_format(&self, format: u32) -> bool {
        (self.oldest_format..=self.newest_format).contains(&format)
    }
}

impl Epoch {
    /// The newest format that any member's release has, of those that aren't out.
    pub fn format_on_offer(&self) -> u32 {
        let releases = self.counted_members().filter_map(|member| self.releases.get(&member.id));
        releases.map(|release| release.newest_format).fold(self.format, u32::max)
    }

    /// The members that keep the cluster from using `format`. One that is out doesn't, since nothing depends on it.
    pub fn members_without_format(&self, format: u32) -> impl Iterator<Item = &Member> {
        self.counted_members().filter(move |member| !self.has_release_with(member.id, format))
    }

    /// Such a node understands that format's calls, although the cluster may not store it yet.
    pub fn has_release_with(&self, node: NodeId, format: u32) -> bool {
        self.releases.get(&node).is_some_and(|release| release.has_format(format))
    }

    fn counted_members(&self) -> impl Iterator<Item = &Member> {
        self.everybody().filter(|member| member.state != State::Out)
    }
}
