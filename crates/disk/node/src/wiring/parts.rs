//! The list of a node's parts.
//!
//! Each is a struct with private fields, which serves its own calls from other nodes. It knows the [`Context`], and
//! the parts that its constructor is given. So none can depend on one that is made after it, or on the node.

use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::UrlTemplate;

use crate::access::arrivals::Arrivals;
use crate::access::devices::Devices;
use crate::access::grants::Grants;
use crate::access::lost_secret::LostSecret;
use crate::access::machines::Machines;
use crate::access::reservations::Reservations;
use crate::access::snapshot_sockets::SnapshotSockets;
use crate::access::socket_grants::SocketGrants;
use crate::access::sockets::Sockets;
use crate::access::tokens::Tokens;
use crate::access::urls::Urls;
use crate::admin::balancing::Balancing;
use crate::admin::cluster::ClusterAdmin;
use crate::admin::drives::DriveAdmin;
use crate::disks::Disks;
use crate::durability::adoption::Adopter;
use crate::durability::check::Checker;
use crate::durability::damage::DamageReporter;
use crate::durability::inventory::Inventories;
use crate::durability::leaks::LeakFinder;
use crate::durability::nameless::Nameless;
use crate::durability::reclaim::Reclaimer;
use crate::durability::scrub::FolderScrubber;
use crate::durability::stakes::{Assessor, UndoneLogs};
use crate::durability::survey::Surveyor;
use crate::health::drive_watch::DriveWatch;
use crate::health::event_loop::EventLoopWatch;
use crate::health::events::EventLog;
use crate::health::loads::LoadMonitor;
use crate::health::log_device::LogDevice;
use crate::health::report::Reporter;
use crate::health::reports::Reports;
use crate::health::status::StatusCollector;
use crate::health::usage::UsageMeter;
use crate::wiring::context::Context;

/// A part that only other parts use is kept alive by those.
pub(crate) struct Parts {
    pub nameless: Rc<Nameless>,
    pub disks: Rc<Disks>,
    pub lost_secret: Rc<LostSecret>,
    pub tokens: Rc<Tokens>,
    pub urls: Rc<Urls>,
    pub sockets: Rc<Sockets>,
    pub socket_grants: Rc<SocketGrants>,
    pub snapshot_sockets: Rc<SnapshotSockets>,
    pub reservations: Rc<Reservations>,
    pub arrivals: Rc<Arrivals>,
    pub devices: Rc<Devices>,
    pub status: Rc<StatusCollector>,
    pub drive_watch: Rc<DriveWatch>,
    pub log_device: Rc<LogDevice>,
    pub event_loop: Rc<EventLoopWatch>,
    pub events: Rc<EventLog>,
    pub usage: Rc<UsageMeter>,
    pub inventories: Rc<Inventories>,
    pub checker: Rc<Checker>,
    pub reclaimer: Rc<Reclaimer>,
    pub leaks: Rc<LeakFinder>,
    pub damage: Rc<DamageReporter>,
    pub surveyor: Rc<Surveyor>,
    pub assessor: Rc<Assessor>,
    pub adopter: Rc<Adopter>,
    pub scrubber: Rc<FolderScrubber>,
    pub reporter: Rc<Reporter>,
    pub loads: Rc<LoadMonitor>,
    pub cluster: Rc<ClusterAdmin>,
    pub drives: Rc<DriveAdmin>,
    pub balancing: Rc<Balancing>,
}

impl Parts {
    /// It starts no task.
    pub fn new(cx: &Rc<Context>, url_template: Option<UrlTemplate>, scrub_period: Duration) -> Self {
        let nameless = Nameless::new(cx);
        let disks = Disks::new(cx, &nameless);
        let lost_secret = LostSecret::new(cx);
        let tokens = Tokens::new(cx, &lost_secret);
        let grants = Grants::new(cx);
        let urls = Urls::new(cx, &tokens, &grants, url_template);
        let sockets = Sockets::new(cx, &nameless);
        let socket_grants = SocketGrants::new(cx, &grants, &sockets);
        let machines = Machines::new(cx, &sockets);
        let snapshot_sockets =
            SnapshotSockets::new(cx, &nameless, &grants, &urls, &sockets, &socket_grants, &machines);
        let reservations = Reservations::new(cx, &machines, &snapshot_sockets);
        let arrivals = Arrivals::new(cx, &sockets, &machines, &snapshot_sockets, &reservations);
        let devices = Devices::new(cx, &sockets, &reservations);
        let reports = Reports::new(cx);
        let status = StatusCollector::new(cx, &reports);
        let drive_watch = DriveWatch::new(cx);
        let log_device = LogDevice::new(cx);
        let event_loop = EventLoopWatch::new(cx);
        let events = EventLog::new(cx);
        let usage = UsageMeter::new(cx);
        let inventories = Inventories::new(cx);
        let checker = Checker::new(cx, &inventories);
        let reclaimer = Reclaimer::new(cx);
        let leaks = LeakFinder::new(cx, &reclaimer);
        let damage = DamageReporter::new(cx);
        let surveyor = Surveyor::new(cx, &nameless, &status, &inventories);
        let undone = UndoneLogs::new(cx);
        let assessor = Assessor::new(cx, &snapshot_sockets, &reports, &damage, &undone);
        let adopter = Adopter::new(cx, &nameless, &undone);
        let scrubber = FolderScrubber::new(cx, &drive_watch, scrub_period);
        let reporter = Reporter::new(cx, &drive_watch, &log_device, &event_loop, &damage, &surveyor);
        let loads = LoadMonitor::new(cx, &reporter);
        let cluster = ClusterAdmin::new(cx, &reports, &assessor, &undone);
        let drives = DriveAdmin::new(cx);
        let balancing = Balancing::new(cx, &reports);
        Self {
            nameless,
            disks,
            lost_secret,
            tokens,
            urls,
            sockets,
            socket_grants,
            snapshot_sockets,
            reservations,
            arrivals,
            devices,
            status,
            drive_watch,
            log_device,
            event_loop,
            events,
            usage,
            inventories,
            checker,
            reclaimer,
            leaks,
            damage,
            surveyor,
            assessor,
            adopter,
            scrubber,
            reporter,
            loads,
            cluster,
            drives,
            balancing,
        }
    }
}
