//! How far the scrubber has got, how fast it must go to finish in time, and keeping that across restarts.
//!
//! Work is counted in bytes. Times are seconds since 1970, since a round outlasts the process. They decide only
//! the pace, and within limits, so a wrong clock does no harm.

use std::time::Duration;

use kelpie_env::{ALIGNMENT, FileError, Folder};
use kelpie_types::{ObjectId, codec, crc32c};
use serde::{Deserialize, Serialize};

const FILE: &str = "scrub";
/// A round aims to take this much of the period. The rest is for down time, and for data that arrives meanwhile.
const AIM_PERCENT: u64 = 75;
/// A round that is behind goes at most this many times as fast as one that isn't.
const CATCH_UP_MAX: u64 = 4;

/// One pass over all of a node's copies, in id order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Round {
    /// `None` between rounds.
    pub began: Option<u64>,
    /// The last copy that has been read.
    pub after: Option<ObjectId>,
    pub work_done: u64,
    /// The most that the node has held during the round.
    pub work_in_all: u64,
    /// When the round before this ended.
    pub last_finished: Option<u64>,
}

impl Round {
    pub fn age(&self, now: u64) -> u64 {
        self.began.map_or(0, |began| now.saturating_sub(began))
    }

    /// The bytes a second that finish it in time.
    pub fn rate(&self, now: u64, period: Duration) -> u64 {
        let aim = (period.as_secs().saturating_mul(AIM_PERCENT) / 100).max(1);
        let steady = self.work_in_all.div_ceil(aim);
        let time_left = aim.saturating_sub(self.age(now)).max(1);
        let work_left = self.work_in_all.saturating_sub(self.work_done);
        (work_left / time_left).clamp(steady, steady.saturating_mul(CATCH_UP_MAX))
    }

    pub fn percent_done(&self) -> u64 {
        match self.began {
            Some(_) => (self.work_done.saturating_mul(100) / self.work_in_all.max(1)).min(99),
            None if self.last_finished.is_some() => 100,
            None => 0,
        }
    }

    /// `None` if there is no record, or a damaged one. The scrubber then starts from the beginning.
    pub async fn load(folder: &dyn Folder) -> Option<Self> {
        folder.list().await.ok()?.iter().find(|name| *name == FILE)?;
        let page = folder.open(FILE).await.ok()?.read(0, ALIGNMENT).await.ok()?;
        let (checksum, body) = page.split_first_chunk()?;
        let (round, _) = codec::decode_prefix(body).ok()?;
        (u32::from_le_bytes(*checksum) == crc32c(body)).then_some(round)
    }

    /// It overwrites the last record, which is safe since all but the first sector stay zeros.
    pub async fn save(&self, folder: &dyn Folder) -> Result<(), FileError> {
        let mut body = codec::encode(self).to_vec();
        body.resize(ALIGNMENT - size_of::<u32>(), 0);
        let file = folder.open(FILE).await?;
        let is_new = file.size() == 0;
        file.write_synced(0, vec![[&crc32c(&body).to_le_bytes()[..], &body].concat().into()]).await?;
        if is_new { folder.sync().await } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3600;
    const DAY: u64 = 24 * HOUR;
    const FULL_HOST: u64 = 20_000_000_000_000;

    /// How long a full host's round takes if it stops for a while on its third day, and its highest rate.
    fn run(days_stopped: u64) -> (u64, u64) {
        let mut round = Round { began: Some(0), work_in_all: FULL_HOST, ..Round::default() };
        let (mut now, mut highest) = (0, 0);
        while round.work_done < FULL_HOST {
            let rate = round.rate(now, Duration::from_secs(14 * DAY));
            round.work_done += rate * HOUR;
            highest = highest.max(rate);
            now += HOUR + if now == 2 * DAY { days_stopped * DAY } else { 0 };
        }
        (now.div_ceil(DAY), highest / 1_000_000)
    }

    #[test]
    fn a_full_host_makes_up_for_lost_time_but_never_rushes() {
        assert_eq!([0, 4, 9, 30].map(run), [(11, 22), (11, 41), (14, 88), (35, 88)]);
    }
}
