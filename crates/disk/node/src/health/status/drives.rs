//! What a status says about single drives.

use std::time::Duration;

use kelpie_epoch::Member;
use kelpie_node_api::{Advice, DriveState, DriveStatus};

use super::RollCall;
use super::problems::{SENTENCES_MAX, SLOW_FACTOR};
use crate::health::drive_timing::SLOW_WRITE;
use crate::health::report::NodeReport;

impl RollCall<'_> {
    fn drives(&self) -> impl Iterator<Item = (&Member, &DriveStatus)> {
        self.answered().flat_map(|(member, report)| report.drives.iter().map(move |drive| (member, drive)))
    }

    /// The drives whose copies are out of reach, and aren't yet being made afresh.
    pub fn awaited_drives(&self) -> Vec<String> {
        let describe = |(member, drive): (&Member, &DriveStatus)| match drive.state {
            DriveState::Opening => Some(describe(member, drive)),
            DriveState::Stalled if !drive.given_up => {
                Some(format!("{}; its data is copied afresh if that lasts", describe(member, drive)))
            }
            _ => None,
        };
        self.drives().filter_map(describe).take(SENTENCES_MAX).collect()
    }

    /// Even once a loss is accepted, nothing is declared gone while a drive that may have it is out of service.
    /// That goes for the nodes that are out too, whose reports are given in the members' order.
    pub fn drives_that_may_have_lost_data(&self, of_those_out: &[Option<NodeReport>]) -> Vec<String> {
        let out = self.view.members.iter().zip(of_those_out).flat_map(|(member, report)| {
            report.iter().flat_map(|report| &report.drives).map(move |drive| (member, drive))
        });
        let hiding = self
            .drives()
            .chain(out)
            .filter(|(_, drive)| self.view.losses.accepted && drive.state.hides_copies());
        let advise = |(member, drive): (&Member, &DriveStatus)| {
            format!(
                "{}, and may have data that is otherwise lost, so disks may wait for it; {}",
                describe(member, drive),
                Advice::GiveUpDrive { node: &member.name, path: &drive.path }
            )
        };
        hiding.map(advise).take(SENTENCES_MAX).collect()
    }

    /// The drives that are given up, and those that are slow. Any repair counts against health by itself.
    pub fn ailing_drives(&self) -> Vec<String> {
        let mut times: Vec<u64> =
            self.drives().map(|(_, drive)| drive.write_micros).filter(|&it| it > 0).collect();
        times.sort_unstable();
        let usual = Duration::from_micros(times.get(times.len() / 2).copied().unwrap_or(0));
        let lost = self.drives().filter(|(_, drive)| drive.given_up && drive.state != DriveState::Removed);
        let lost = lost.map(|(member, drive)| {
            format!(
                "{}; {}",
                describe(member, drive),
                Advice::ReplaceDrive { node: &member.name, path: &drive.path }
            )
        });
        let slow = self.drives().filter_map(|(member, drive)| {
            let time = Duration::from_micros(drive.write_micros);
            (drive.state == DriveState::Ok && time >= SLOW_WRITE.max(SLOW_FACTOR * usual)).then(|| {
                format!(
                    "drive {} of {} is slow: a synced write takes {time:.0?}, against {usual:.1?} on most drives",
                    drive.path, member.name
                )
            })
        });
        lost.chain(slow).take(SENTENCES_MAX).collect()
    }
}

fn describe(member: &Member, drive: &DriveStatus) -> String {
    let cause = drive.cause.as_ref().map(|cause| format!(" ({cause})")).unwrap_or_default();
    format!("drive {} of {} is {}{cause}", drive.path, member.name, drive.state)
}
