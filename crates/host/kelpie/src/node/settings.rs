//! A node's settings: flags, over the environment, over a configuration file, over defaults.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use kelpie_event_loop::Polling;
use kelpie_nbd::Endpoint;
use kelpie_node::{DRIVES_MAX, GATEWAY_THREADS_MAX, SCRUB_PERIOD_DEFAULT, StagingPolicy};
use kelpie_os::Engine;
use serde::{Deserialize, Deserializer};

use super::address::{HostPort, check_advertised, reachable_at};
use super::logging::LogFormat;
use crate::environment;
use crate::error::{Context, Error, Result};
use crate::target::Target;
use crate::units::{Size, Span};

const CACHE_SIZE_DEFAULT: u64 = 256 << 20;
const CACHE_SIZE_MIN: Size = Size(1 << 20);
/// As long as a DNS name. Every epoch carries every node's labels, and must fit in one message.
const LABEL_LENGTH_MAX: usize = 255;
const REPAIR_AFTER_DEFAULT: Duration = Duration::from_secs(300);
const SCRUB_PERIOD_MIN: Duration = Duration::from_secs(10);
const SLOW_REQUEST_DEFAULT: Duration = Duration::from_millis(50);
const WEIGHT_DEFAULT: u32 = 100;
pub const VHOST_DIR_HAS_GONE: &str = "`node --vhost-dir` and `up --vhost` have gone, with disks' bare names. Run `kelpie disk \
    attach NAME --node NODE --vhost PATH`, with a path in the node's --socket-dir; `up` gives each node one";

/// The configuration file has the same keys as the flags.
#[derive(Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Flags {
    /// A TOML file with any of these settings; flags win
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// Unique in the cluster. A member keeps the name that it joined under [default: the hostname]
    #[arg(long)]
    name: Option<String>,
    /// This node's own folder; it is made if need be
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// A folder for objects, one on each drive; may be repeated. --data then has only the log, and may be
    /// on a faster device [default: objects go in --data]
    #[arg(long, value_name = "DIR")]
    drive: Vec<Parsed<PathBuf>>,
    /// Only serve this host's guests: never vote, keep a log or hold an object. --data then has no disk's data.
    /// The node still has the cluster's secret
    #[arg(long)]
    gateway_only: bool,
    /// A folder on tmpfs, outside --data, for what must outlive the process but not a reboot
    /// [default: /dev/shm/kelpie-UID]
    #[arg(long, value_name = "DIR")]
    run_dir: Option<PathBuf>,
    /// Where the host remembers how far --data has got. Setting it is your word that this folder is never restored
    /// together with --data [default: kelpie-mounts under XDG_STATE_HOME, which counts only on a drive of its own]
    #[arg(long, value_name = "DIR")]
    anchor: Option<PathBuf>,
    /// Where to hear other nodes, on TCP and UDP
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where other nodes reach this one [default: --listen, or the IP that leads to --join]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Parsed<HostPort>>,
    /// Where to serve URLs and reservations over NBD; may be repeated
    #[arg(long, value_name = "IP:PORT|unix:PATH")]
    nbd: Vec<Parsed<Endpoint>>,
    /// The same as --nbd, under its former name
    #[arg(long, hide = true)]
    vm_nbd: Vec<Parsed<Endpoint>>,
    // Gains secrecy for NBD, and keeps out clients without a key; what it costs in speed wasn't measured. Off
    // because every client needs a key too. Turn it on where NBD crosses a network that others can reach. See
    // `journal/nbd-memory.md`, under TLS.
    /// Show browsers and other clients of the API this PEM certificate chain, in place of the cluster's own
    #[arg(long, value_name = "FILE")]
    api_cert: Option<PathBuf>,
    /// The PEM key of --api-cert
    #[arg(long, value_name = "FILE")]
    api_key: Option<PathBuf>,
    /// Require TLS for NBD over TCP, with these NAME:HEXKEY lines as pre-shared keys
    #[arg(long, value_name = "FILE")]
    nbd_tls_psk: Option<PathBuf>,
    #[arg(long, hide = true)]
    vhost_dir: Option<PathBuf>,
    /// Have the service at this socket start vhost-user relays, so that they leave this node's user and control
    /// group for their VMs'. The package sets it [default: the node starts them]
    #[arg(long, value_name = "PATH")]
    relay_service: Option<PathBuf>,
    /// Let `disk map` make block devices on this host, through the `kelpie device-service` at this socket. The node
    /// must start with CAP_SYS_RESOURCE
    #[arg(long, value_name = "PATH")]
    device_service: Option<PathBuf>,
    /// Where `disk attach --socket` and `--vhost` may put sockets: in this folder, or one directly inside
    /// it; may be repeated. They may also be beside a Unix socket of --nbd
    #[arg(long, value_name = "DIR")]
    socket_dir: Vec<Parsed<PathBuf>>,
    /// Any members; may include this node
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    join: Vec<Parsed<HostPort>>,
    // The only way to start a new cluster; there is no gain to measure. Off because an emptied node that
    // hears nobody would found a second one. Turn it on for the first start of one node, and then off again.
    // See `journal/emptied-founder.md`.
    /// Found a cluster, unless the folder holds one or a --join address answers for one
    #[arg(long)]
    bootstrap: bool,
    // Brings back objects that only a removed node has; there is no gain to measure. Off because
    // a host that was removed as faulty would let itself back in. Turn it on for one
    // start, when such a host is fit to return. See `journal/removing-nodes.md`.
    /// If this node was removed or replaced, join again as a new one: its objects and logs come back
    #[arg(long)]
    rejoin: bool,
    // Opens an old cluster without going through 0.3.0; there is no gain to measure. Off because a host that hears
    // nobody can't tell that the rest still run on the old format. Turn it on for one start, after stopping every host.
    // See `journal/no-format-10.md`.
    /// Convert a folder of format 9 or 10 although no other host has been: say that every host has stopped
    #[arg(long)]
    convert: bool,
    // Gains a recovery with no operator: after a power cut that 2% of hosts don't return from, a fifth of all disks
    // otherwise wait for `cluster resume`. Off because two hosts that are rolled back unseen can then lose saved writes.
    // Turn it on where no drive is ever restored, snapshotted or virtual. See `journal/resuming.md`.
    /// Say at each boot that this host's files have not been restored, as `kelpie cluster resume` does once
    #[arg(long)]
    trust_drives: bool,
    /// No two copies share a host [default: the hostname, as it was when the node joined at this IP address]
    #[arg(long, value_name = "LABEL")]
    host: Option<String>,
    /// Copies are spread over racks as far as possible
    #[arg(long, value_name = "LABEL")]
    rack: Option<String>,
    /// This node's share of the data, in percent of what its size would give it [default: 100]
    #[arg(long)]
    weight: Option<std::num::NonZeroU32>,
    /// The gateway's memory for data, clean and dirty [default: 256M]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<Parsed<Size>>,
    /// How many threads may serve guests' disks [default: half of the cores, and 8 at most]
    #[arg(long, value_name = "N")]
    gateway_threads: Option<usize>,
    /// Writes this large go straight to their holders when a disk is busy, and those twice as large always
    /// do [default: 32K] [env: KELPIE_STAGE_FROM]
    #[arg(long, value_name = "SIZE")]
    stage_from: Option<Parsed<Size>>,
    /// A disk is busy when such writes come at more than this much a second, or an eighth of it in a deep
    /// queue [default: 24M] [env: KELPIE_STAGE_ABOVE]
    #[arg(long, value_name = "SIZE")]
    stage_above: Option<Parsed<Size>>,
    /// How long a node may be down before all its data is re-copied [default: 5m]
    #[arg(long, value_name = "DURATION")]
    repair_after: Option<Parsed<Span>>,
    /// Log where guests' requests spent their time, if they take this long [default: 50ms]
    #[arg(long, value_name = "DURATION")]
    slow_request: Option<Parsed<Span>>,
    /// How long the scrubber may take to read all that this node holds [default: 14d]
    #[arg(long, value_name = "DURATION")]
    scrub_period: Option<Parsed<Span>>,
    /// How to log to stderr; KELPIE_LOG sets how much, such as `debug` [default: text]
    #[arg(long)]
    log_format: Option<LogFormat>,
    // On the command line these two are the common options.
    #[arg(skip)]
    api: Option<String>,
    #[arg(skip)]
    secret_file: Option<PathBuf>,
}

#[derive(Debug)]
pub struct Settings {
    pub name: String,
    pub data: PathBuf,
    /// These two are as the cluster lists them.
    pub data_path: String,
    pub drives: Vec<String>,
    pub gateway_only: bool,
    pub run_dir: PathBuf,
    pub anchor: Option<PathBuf>,
    pub secret_file: PathBuf,
    pub listen: SocketAddr,
    pub advertise: String,
    pub advertise_is_default: bool,
    pub api: SocketAddr,
    pub nbd: Vec<Endpoint>,
    pub vm_nbd: Vec<Endpoint>,
    pub api_cert: Option<PathBuf>,
    pub api_key: Option<PathBuf>,
    pub nbd_tls_psk: Option<PathBuf>,
    pub relay_service: Option<PathBuf>,
    pub device_service: Option<PathBuf>,
    pub socket_dirs: Vec<PathBuf>,
    pub join: Vec<String>,
    pub bootstrap: bool,
    pub rejoin: bool,
    pub convert: bool,
    pub trust_drives: bool,
    pub host: String,
    pub host_is_default: bool,
    pub rack: String,
    pub weight: u32,
    pub cache_size: u64,
    pub gateway_threads: usize,
    pub staging: StagingPolicy,
    pub repair_after: Duration,
    pub slow_request: Duration,
    pub scrub_period: Duration,
    pub log_format: LogFormat,
    pub io_engine: Engine,
    pub polling: Polling,
}

impl Flags {
    pub fn settle(self, common: Target) -> Result<Settings> {
        let file = self.config.as_deref().map(Self::load).transpose()?.unwrap_or_default();
        if self.vhost_dir.or(file.vhost_dir).is_some() {
            return Err(Error::Usage(VHOST_DIR_HAS_GONE.into()));
        }
        let needs = |flag: &str| Error::Usage(format!("a node needs --{flag}; see `kelpie node --help`"));
        let hostname = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let listen = self.listen.or(file.listen).ok_or(needs("listen"))?;
        let api = common.api.or(file.api).ok_or(needs("api"))?;
        let join: Vec<_> = either(self.join, file.join).into_iter().map(|address| address.0).collect();
        let stage_from = bytes(self.stage_from, environment::stage_from()?, file.stage_from);
        let stage_above = bytes(self.stage_above, environment::stage_above()?, file.stage_above);
        let rejoin = self.rejoin || file.rejoin;
        let usual_staging = StagingPolicy::default();
        let data = self.data.or(file.data).ok_or(needs("data"))?;
        super::name_cache::load(&data);
        let settings = Settings {
            name: self.name.or(file.name).unwrap_or_else(hostname),
            data_path: drive_name(&data)?,
            data,
            drives: either(self.drive, file.drive)
                .iter()
                .map(|path| exact_drive_name(path))
                .collect::<Result<_>>()?,
            gateway_only: self.gateway_only || file.gateway_only,
            run_dir: self.run_dir.or(file.run_dir).unwrap_or_else(kelpie_os::default_run_dir),
            anchor: self.anchor.or(file.anchor),
            secret_file: common
                .secret_file
                .or_else(environment::secret_file)
                .or(file.secret_file)
                .ok_or(needs("secret-file"))?,
            listen,
            advertise_is_default: self.advertise.is_none() && file.advertise.is_none(),
            advertise: match self.advertise.or(file.advertise) {
                Some(Parsed(HostPort(address))) => check_advertised(&address, listen).map(|()| address)?,
                None => reachable_at(listen, &join)?.to_string(),
            },
            api: api.parse().map_err(|_| Error::Usage(format!("a node's --api is IP:PORT, not {api:?}")))?,
            nbd: either(self.nbd, file.nbd),
            vm_nbd: either(self.vm_nbd, file.vm_nbd),
            api_cert: self.api_cert.or(file.api_cert),
            api_key: self.api_key.or(file.api_key),
            nbd_tls_psk: self.nbd_tls_psk.or(file.nbd_tls_psk),
            relay_service: self.relay_service.or(file.relay_service),
            device_service: self.device_service.or(file.device_service),
            socket_dirs: either(self.socket_dir, file.socket_dir),
            join,
            // Old objects in a new cluster would pass for those of its disks.
            bootstrap: (self.bootstrap || file.bootstrap) && !rejoin,
            rejoin,
            convert: self.convert || file.convert,
            trust_drives: self.trust_drives || file.trust_drives,
            host_is_default: self.host.is_none() && file.host.is_none(),
            host: self.host.or(file.host).unwrap_or_else(hostname),
            rack: self.rack.or(file.rack).unwrap_or_default(),
            weight: self.weight.or(file.weight).map_or(WEIGHT_DEFAULT, u32::from),
            cache_size: bytes(self.cache_size, None, file.cache_size).unwrap_or(CACHE_SIZE_DEFAULT),
            gateway_threads: self
                .gateway_threads
                .or(file.gateway_threads)
                .unwrap_or_else(|| gateway_threads_for(cores())),
            staging: StagingPolicy {
                bytes_min: stage_from.unwrap_or(usual_staging.bytes_min),
                logged_rate: stage_above.unwrap_or(usual_staging.logged_rate),
            },
            repair_after: self
                .repair_after
                .or(file.repair_after)
                .map_or(REPAIR_AFTER_DEFAULT, |time| *time.0),
            slow_request: self
                .slow_request
                .or(file.slow_request)
                .map_or(SLOW_REQUEST_DEFAULT, |time| *time.0),
            scrub_period: self
                .scrub_period
                .or(file.scrub_period)
                .map_or(SCRUB_PERIOD_DEFAULT, |time| *time.0),
            log_format: self.log_format.or(file.log_format).unwrap_or(LogFormat::Text),
            io_engine: environment::io_engine()?,
            polling: environment::polling(),
        };
        if settings.scrub_period < SCRUB_PERIOD_MIN {
            return Err(Error::Usage(
                "--scrub-period must be at least 10s; `kelpie scrub pause` stops scrubbing".into(),
            ));
        }
        kelpie_node_api::check_name(&settings.name).map_err(|error| Error::Usage(error.to_string()))?;
        if settings.host.len().max(settings.rack.len()) > LABEL_LENGTH_MAX {
            return Err(Error::Usage(format!("--host and --rack may have up to {LABEL_LENGTH_MAX} bytes")));
        }
        if settings.gateway_only && (settings.bootstrap || !settings.drives.is_empty()) {
            return Err(Error::Usage(
                "a --gateway-only node stores nothing, so it takes no --drive and no --bootstrap".into(),
            ));
        }
        if settings.drives.len() > DRIVES_MAX {
            return Err(Error::Usage(format!("a node may have up to {DRIVES_MAX} drives")));
        }
        if !(1..=GATEWAY_THREADS_MAX).contains(&settings.gateway_threads) {
            return Err(Error::Usage(format!("--gateway-threads must be from 1 to {GATEWAY_THREADS_MAX}")));
        }
        if settings.cache_size < CACHE_SIZE_MIN.0 {
            return Err(Error::Usage(format!("--cache-size must be at least {CACHE_SIZE_MIN}")));
        }
        Ok(settings)
    }

    /// The `api` and the `secret-file` that a configuration file sets.
    pub fn access_in(path: &Path) -> Result<(Option<String>, Option<PathBuf>)> {
        Self::load(path).map(|file| (file.api, file.secret_file))
    }

    fn load(path: &Path) -> Result<Self> {
        let text = kelpie_client::read_text(path).on("read", path)?;
        // The library's own wording quotes the line, and this may be the secret file, named by mistake.
        toml::from_str(&text).map_err(|error: toml::de::Error| {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = 1 + before.filter(|&byte| byte == b'\n').count();
            Error::Usage(format!("{}, line {line}: {}", path.display(), error.message()))
        })
    }
}

/// One spelling for a folder, found without touching its drive, which may hang.
pub fn drive_name(path: &Path) -> Result<String> {
    let absolute = std::path::absolute(path).on("find", path)?;
    Ok(absolute.components().collect::<PathBuf>().display().to_string())
}

/// For a folder that will be opened by that name.
fn exact_drive_name(path: &Path) -> Result<String> {
    path.to_str().ok_or_else(|| Error::Usage(format!("--drive {} isn't UTF-8", path.display())))?;
    drive_name(path)
}

fn bytes(flag: Option<Parsed<Size>>, variable: Option<Size>, file: Option<Parsed<Size>>) -> Option<u64> {
    let Size(bytes) = flag.map(|Parsed(size)| size).or(variable).or(file.map(|Parsed(size)| size))?;
    Some(bytes)
}

/// Lists aren't joined: any flag hides all that the file has.
fn either<T>(flags: Vec<Parsed<T>>, file: Vec<Parsed<T>>) -> Vec<T> {
    if flags.is_empty() { file } else { flags }.into_iter().map(|value| value.0).collect()
}

/// Something that reads the same in a flag and in the file.
#[derive(Clone)]
struct Parsed<T>(T);

impl<T: FromStr> FromStr for Parsed<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> std::result::Result<Self, T::Err> {
        text.parse().map(Self)
    }
}

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Parsed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// Those that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The keeper, the holder and the kernel need the other half.
fn gateway_threads_for(cores: usize) -> usize {
    cores.div_ceil(2).min(8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_win_over_the_packaged_file() {
        let config = Some(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../packaging/kelpie.toml").into());
        let join = vec!["127.0.0.1:9".parse().unwrap()];
        let flags = Flags { config, join, data: Some("/srv/a".into()), ..Flags::default() };
        let settings = flags.settle(Target::default()).unwrap();
        assert_eq!(settings.data, Path::new("/srv/a"));
        assert_eq!(settings.secret_file, Path::new("/etc/kelpie/secret"));
        assert_eq!(
            (settings.listen.to_string(), settings.advertise),
            ("0.0.0.0:340".into(), "127.0.0.1:340".into())
        );
    }

    #[test]
    fn every_example_in_the_packaged_file_is_valid() {
        let text =
            include_str!("../../../../../packaging/kelpie.toml").replace("\n#", "\n").replace("\n ", "\n# ");
        let flags: Flags = toml::from_str(&text).unwrap();
        assert_eq!(flags.cache_size.map(|size| size.0), Some(Size(CACHE_SIZE_DEFAULT)));
        assert_eq!(flags.repair_after.map(|time| *time.0), Some(REPAIR_AFTER_DEFAULT));
        assert_eq!(flags.slow_request.map(|time| *time.0), Some(SLOW_REQUEST_DEFAULT));
        assert_eq!(flags.scrub_period.map(|time| *time.0), Some(SCRUB_PERIOD_DEFAULT));
        assert!(toml::from_str::<Flags>("cache_size = '1G'").is_err());
    }
}
