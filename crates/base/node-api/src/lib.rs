//! What front ends and the management API see of a node: two traits and their vocabulary.
//!
//! Both traits are used on the node's own thread.

#![allow(async_fn_in_trait, reason = "the futures never leave their thread")]

mod access;
mod advice;
mod arrival;
mod capacity;
mod control;
mod devices;
mod diff;
mod drives;
mod group;
mod history;
mod listing;
mod load;
mod made_up;
mod mirror;
mod names;
mod next_step;
mod reports;
mod reservation;
mod schedules;
mod shares;
mod space;
mod stakes;
mod trash;
mod url;
mod volume;

pub use access::{Grantee, KnownToken, Role, TokenInfo, TokenList};
pub use advice::Advice;
pub use arrival::{Arrival, ArrivingDisk, LeavingDisk};
pub use capacity::Capacity;
pub use control::{CheckOptions, ClusterCommand, Control, DiskCommand, Error, Limits, Refusal, Ticket};
pub use devices::{
    DEVICES_MAX, DeviceAnswer, DeviceCommand, DeviceFailure, DeviceOrder, DeviceOutcome, HostDevice,
    MappedDevice, device_owner, is_device_owner,
};
pub use diff::{ChangedRange, DiffPage};
pub use drives::{DriveAction, DriveCommand, DriveState, DriveStatus, NodeDrives};
pub use group::{GROUP_SIZE_MAX, GroupMember, SnapshotGroup, check_group};
pub use history::{Event, EventKind, Events, TrafficSample};
pub use listing::{
    DELETED_LABEL, DiskFilter, DiskUsage, FoundSnapshot, LABEL_BYTES_MAX, LABELS_MAX, Labels,
    SNAPSHOTS_PER_PAGE_MAX, SnapshotFilter, UsageMode, check_labels, check_new_labels,
};
pub use load::{DiskLoad, DiskTraffic, LoadFilter, LoadOrder, Loads};
pub use made_up::{
    DELETED_SUFFIX, DRAFT_ID_DIGITS, IMPORTING_SUFFIX, RECOVERED_STEM, RESTORING_SUFFIX, STEM_LENGTH_MAX,
    parse_made_up_name, prefix_reaches,
};
pub use mirror::{MirrorCommand, MirrorInfo};
pub use names::{DISK_SIZE_MAX, check_export_name, check_name, check_size, is_snapshot};
pub use next_step::NextStep;
pub use reports::*;
pub use reservation::{
    Elsewhere, Grant, GuestSocket, Leaving, Listeners, Listening, Machine, OutagePolicy, Protocol,
    RelayFault, ReservationCommand, ReservationInfo, ReservedExport, ReservedNode, SOCKET_SUFFIX,
    SocketExport, Token, is_for_socket, is_reserved, loggable, name_at,
};
pub use schedules::{
    KeepRule, SCHEDULE_LABEL, Schedule, ScheduleCommand, ScheduleOrder, Schedules, VM_LABEL,
};
pub use shares::{Share, Shares, Tenant};
pub use space::Space;
pub use stakes::{DiskRef, Stakes};
pub use trash::{
    DELETED_AT_LABEL, DELETED_NAME_LABEL, SECONDS_LEFT_LABEL, TRASH_SELECTOR, Trash, TrashedSnapshots,
    name_before_trash,
};
pub use url::{DiskUrl, UrlTemplate, is_url, parse_url_export};
pub use volume::{
    BLOCK_SIZE, Exports, Extent, IoError, PATIENCE, REQUEST_SIZE_MAX, Relay, SECTOR_SIZE, Volume, VolumeInfo,
    Withdrawal,
};
