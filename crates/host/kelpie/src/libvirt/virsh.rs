//! Asking this host's libvirt, and reading what it keeps.

use std::io::ErrorKind;
use std::path::Path;
use std::process::Stdio;

use roxmltree::Document;

use super::domain::{Disk, Domain, RUN_NAMESPACE};
use super::notes::read_if_there;
use crate::error::{Context, Error, Result};

const DEFINITIONS: &str = "/etc/libvirt/qemu";
const STATUSES: &str = "/run/libvirt/qemu";
/// `VIR_DOMAIN_JOB_OPERATION_MIGRATION_OUT`, as `domjobinfo` shows it.
const MIGRATING_OUT: &str = "operation: 5";
/// `VIR_MIGRATE_NON_SHARED_DISK` and `VIR_MIGRATE_NON_SHARED_INC`.
const COPIES_STORAGE: u64 = 0x40 | 0x80;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Virsh {
    /// libvirt lets any user look.
    Look,
    Change,
}

impl Virsh {
    fn command(self, verb: &str, domain: &str, rest: &[&str]) -> std::process::Command {
        let mut virsh = std::process::Command::new("virsh");
        virsh.env("LC_ALL", "C").stdin(Stdio::null()).args((self == Self::Look).then_some("--readonly"));
        virsh.args(["--connect", "qemu:///system", verb, "--domain", domain]).args(rest);
        virsh
    }

    /// A hook mustn't call this, since libvirt is waiting for it.
    pub async fn run(self, verb: &str, domain: &str, rest: &[&str]) -> Result<String> {
        let mut virsh = tokio::process::Command::from(self.command(verb, domain, rest));
        let output = virsh.kill_on_drop(true).output().await.doing("run virsh")?;
        if !output.status.success() {
            return Err(String::from_utf8_lossy(&output.stderr).trim())
                .doing(format_args!("run `virsh {verb}`"));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }
}

fn naming(element: &str) -> [&str; 7] {
    ["--uri", RUN_NAMESPACE, "--live", "--key", "kelpie", "--set", element]
}

pub async fn name_run(domain: &Domain<'_>, attributes: &str) -> Result {
    Virsh::Change.run("metadata", &domain.uuid, &naming(&format!("<run {attributes}/>"))).await.map(drop)
}

/// Has a run's element put in a running domain's XML, as soon as libvirt has finished starting it.
pub fn name_run_soon(domain: &Domain, attributes: &str) -> Result {
    let mut virsh = Virsh::Change.command("metadata", &domain.uuid, &naming(&format!("<run {attributes}/>")));
    virsh.stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop).doing("run virsh")
}

/// See [`kelpie_node_api::Listeners::leaving`].
pub async fn leaving(uuid: &str, run: Option<&str>) -> Result<Vec<Disk>> {
    let job = Virsh::Look.run("domjobinfo", uuid, &["--rawstats"]).await?;
    if !job.lines().any(|line| line == MIGRATING_OUT) {
        return Err(Error::failed("the VM there isn't being migrated"));
    }
    let xml = Virsh::Look.run("dumpxml", uuid, &[]).await?;
    let domain = Domain::parse(&xml)?;
    if domain.uuid != uuid || domain.run().zip(run).is_some_and(|(own, shown)| own != shown) {
        return Err(Error::failed(
            "the VM there has another <kelpie:run> in its metadata, which --xml must keep",
        ));
    }
    Ok(domain.disks)
}

/// From libvirt's files, so that it is asked nothing about a domain that isn't running here. Only root can read those.
pub fn live_xml(uuid: &str) -> Result<Option<String>> {
    let (folder, element) = (Path::new(STATUSES), format!("<uuid>{uuid}</uuid>"));
    let entries = match std::fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => entries.on("list", folder)?,
    };
    for entry in entries {
        let path = entry.on("list", folder)?.path();
        if path.extension().is_none_or(|it| it != "xml") {
            continue;
        }
        let text = read_if_there(&path)?.unwrap_or_default();
        let xml = text.find("<domain ").and_then(|start| text.get(start..text.rfind("</domstatus>")?));
        if let Some(xml) = xml.filter(|xml| xml.contains(&element))
            && Domain::parse(xml)?.uuid == uuid
        {
            return Ok(Some(xml.into()));
        }
    }
    Ok(None)
}

pub fn definition_of(domain: &Domain) -> Result<Option<String>> {
    read_if_there(&Path::new(DEFINITIONS).join(format!("{}.xml", domain.name)))
}

/// What libvirt is doing to a domain, which it tells no hook. It is there from `started` until `stopped`.
pub struct Status {
    pub pid: String,
    flags: String,
}

impl Status {
    pub fn of(domain: &Domain) -> Result<Option<Self>> {
        let path = Path::new(STATUSES).join(format!("{}.xml", domain.name));
        let Some(text) = read_if_there(&path)? else { return Ok(None) };
        // The domain's own XML comes last, and may not be well formed.
        let head = format!("{}</domstatus>", text.split("<domain ").next().unwrap_or_default());
        let document = Document::parse(&head).on("parse", &path)?;
        let root = document.root_element();
        let job = root.children().find(|it| it.has_tag_name("job"));
        Ok(Some(Self {
            pid: root.attribute("pid").unwrap_or_default().into(),
            flags: job.and_then(|job| job.attribute("flags")).unwrap_or_default().into(),
        }))
    }

    pub fn may_copy_storage(&self) -> bool {
        !u64::from_str_radix(self.flags.trim_start_matches("0x"), 16).is_ok_and(|it| it & COPIES_STORAGE == 0)
    }
}
