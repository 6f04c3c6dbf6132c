//! What the hook needs of a domain's XML.

use std::ops::Range;

use kelpie_node_api::{GuestSocket, Protocol, is_snapshot};
pub use kelpie_node_api::{SOCKET_SUFFIX as SUFFIX, name_at};
use roxmltree::{Document, Node};

use crate::error::{Context, Error, Result};

/// libvirt keeps one element of metadata for each namespace.
pub const RUN_NAMESPACE: &str = "urn:kelpie:run";
/// libvirt takes an alias from the XML only if it begins so.
const CHOSEN_ALIAS: &str = "ua-";
const OWN_ALIAS: &str = "ua-kelpie-";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disk {
    /// `NAME` or `NAME@SNAP`.
    pub name: String,
    pub socket: GuestSocket,
    /// Its device, such as `vda`, and then the way from there, as in `vda/backingStore`.
    pub place: String,
    /// While the domain runs, the number in the names of an NBD disk's nodes in QEMU.
    pub index: Option<String>,
    pub format: Format,
    is_read_only: bool,
    /// Unless no copy of storage would write to it.
    alias: Option<Alias>,
}

/// What QEMU makes of a disk's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Raw,
    /// The guest has all but a header.
    Luks,
    /// The guest's size has nothing to do with the disk's, as with qcow2 or a slice.
    Other,
}

/// The name by which a migration's source asks its destination for the disk that it is to copy onto.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Alias {
    /// Another can take the place of these bytes of the XML.
    Free(Range<usize>),
    /// The operator chose it, or the guest can see it.
    Fixed,
}

pub struct Domain<'a> {
    xml: &'a str,
    /// Where its `<metadata>` is, or would go.
    metadata: Range<usize>,
    pub name: String,
    pub uuid: String,
    pub is_running: bool,
    pub is_pc: bool,
    /// QEMU's user and group as libvirt writes them: each a name, or `+` and a number.
    pub user: Option<(String, String)>,
    pub disks: Vec<Disk>,
}

fn child<'a, 'xml>(parent: Node<'a, 'xml>, name: &str) -> Option<Node<'a, 'xml>> {
    parent.children().find(|node| node.has_tag_name(name))
}

fn disk_of(source: Node) -> Option<Disk> {
    let holder = source.parent()?;
    let device = holder.ancestors().find(|it| it.has_tag_name("disk") || it.has_tag_name("nvram"))?;
    let (protocol, path) = match (holder.attribute("type")?, source.attribute("protocol")) {
        ("vhostuser", _) => (Protocol::Vhost, source.attribute("path")?),
        ("network", Some("nbd")) => (Protocol::Nbd, child(source, "host")?.attribute("socket")?),
        _ => return None,
    };
    let name = name_at(path)?;
    let mut place =
        Vec::from_iter(holder.ancestors().take_while(|it| *it != device).map(|it| it.tag_name().name()));
    place
        .push(child(device, "target").and_then(|it| it.attribute("dev")).unwrap_or(device.tag_name().name()));
    place.reverse();
    let can_be_copied = protocol == Protocol::Nbd && holder.has_tag_name("disk") && !is_snapshot(name);
    Some(Disk {
        name: name.into(),
        socket: GuestSocket { protocol, path: path.into() },
        place: place.join("/"),
        index: source.attribute("index").map(String::from),
        format: format_of(device, source),
        is_read_only: child(device, "readonly").is_some(),
        alias: can_be_copied.then(|| alias_of(device, source)),
    })
}

fn format_of(device: Node, source: Node) -> Format {
    let kind = child(device, "driver").and_then(|driver| driver.attribute("type")).unwrap_or("raw");
    match child(source, "encryption").or(child(device, "encryption")) {
        _ if kind != "raw" || child(source, "slices").is_some() => Format::Other,
        Some(_) => Format::Luks,
        None => Format::Raw,
    }
}

fn alias_of(device: Node, source: Node) -> Alias {
    let alias = child(device, "alias");
    let name = alias.and_then(|it| it.attribute("name")).unwrap_or_default();
    let is_scsi = child(device, "target").is_some_and(|it| it.attribute("bus") == Some("scsi"));
    // libvirt makes it the id of a SCSI disk that has no serial number.
    let is_seen = is_scsi && child(device, "serial").is_none();
    if is_seen || (name.starts_with(CHOSEN_ALIAS) && !name.starts_with(OWN_ALIAS)) {
        return Alias::Fixed;
    }
    Alias::Free(alias.map_or(source.range().end..source.range().end, |it| it.range()))
}

/// `microvm` has the same processors, and no VGA window for a stamp to hide behind.
fn is_pc(os_type: Node) -> bool {
    let machine = os_type.attribute("machine").unwrap_or("pc");
    matches!(os_type.attribute("arch"), Some("x86_64" | "i686"))
        && (machine.starts_with("pc-") || ["pc", "q35", "isapc"].contains(&machine))
}

/// It goes by the text, since libvirt passes on metadata that isn't well formed, such as a prefix with no namespace.
fn find_metadata(xml: &str) -> Option<Range<usize>> {
    let is_whole_name = |&(at, tag): &(usize, &str)| xml[at + tag.len()..].starts_with([' ', '>', '/']);
    let (start, _) = xml.match_indices("<metadata").find(is_whole_name)?;
    let last_tag = xml.rfind("</metadata>").unwrap_or(start).max(start);
    Some(start..last_tag + xml[last_tag..].find('>')? + 1)
}

pub fn run_attributes(id: &str, marks: Option<Vec<u64>>) -> String {
    let marks = marks.map(|marks| Vec::from_iter(marks.iter().map(|mark| format!("{mark:x}"))).join(" "));
    format!("id='{id}'{}", marks.map(|marks| format!(" disks='{marks}'")).unwrap_or_default())
}

impl Disk {
    /// Whether the guest may write to it, with no overlay between.
    pub fn is_written_directly(&self) -> bool {
        !self.is_read_only && !is_snapshot(&self.name) && !self.place.contains('/')
    }

    /// Whether `virsh migrate --copy-storage-all` would find it at the destination, and copy it onto itself.
    pub fn is_open_to_copies(&self) -> bool {
        self.alias == Some(Alias::Fixed)
    }
}

impl<'a> Domain<'a> {
    pub fn parse(xml: &'a str) -> Result<Self> {
        let (metadata, mut rest) = (find_metadata(xml), xml.to_owned());
        if let Some(metadata) = metadata.clone() {
            rest.replace_range(metadata.clone(), &" ".repeat(metadata.len()));
        }
        let document = Document::parse(&rest).doing("parse the domain's XML")?;
        let root = document.root_element();
        let element = |name| {
            child(root, name).ok_or_else(|| Error::failed(format!("the domain's XML has no <{name}>")))
        };
        let (name, uuid) = (element("name")?, element("uuid")?);
        let is_user = |node: &Node| node.has_tag_name("seclabel") && node.attribute("model") == Some("dac");
        let label = root.children().find(is_user).and_then(|element| child(element, "label")?.text());
        Ok(Self {
            xml,
            metadata: metadata.unwrap_or(uuid.range().end..uuid.range().end),
            name: name.text().unwrap_or_default().into(),
            uuid: uuid.text().unwrap_or_default().into(),
            is_running: root.has_attribute("id"),
            is_pc: child(root, "os").and_then(|os| child(os, "type")).is_some_and(is_pc),
            user: label
                .and_then(|label| label.split_once(':'))
                .map(|(user, group)| (user.into(), group.into())),
            disks: root.descendants().filter(|it| it.has_tag_name("source")).filter_map(disk_of).collect(),
        })
    }

    fn run_element(&self) -> Option<Range<usize>> {
        let within = self.metadata.start + self.xml[self.metadata.clone()].find(RUN_NAMESPACE)?;
        let end = within + self.xml[within..self.metadata.end].find("/>")? + "/>".len();
        Some(self.xml[..within].rfind('<')?..end)
    }

    fn of_run(&self, attribute: &str) -> Option<String> {
        Document::parse(&self.xml[self.run_element()?])
            .ok()?
            .root_element()
            .attribute(attribute)
            .map(String::from)
    }

    /// The id of the run that this XML was taken from.
    pub fn run(&self) -> Option<String> {
        self.of_run("id")
    }

    /// An operator's, that the disks are as they were when the memory with this XML was saved.
    pub fn word(&self) -> Option<String> {
        self.of_run("unchanged")
    }

    /// A mark of each disk that the guest booted with, or was given later.
    pub fn marks(&self) -> Option<Vec<u64>> {
        Some(self.of_run("disks")?.split(' ').filter_map(|it| u64::from_str_radix(it, 16).ok()).collect())
    }

    /// The same XML with this run's id, and with `has_new_aliases` no disk under a name that it has had in QEMU.
    pub fn for_run(&self, id: &str, has_new_aliases: bool) -> String {
        let run =
            format!("<kelpie:run xmlns:kelpie='{RUN_NAMESPACE}' {}/>", run_attributes(id, self.marks()));
        let closing = self.xml[self.metadata.clone()].rfind("</").map(|at| self.metadata.start + at);
        let mut edits = vec![match self.run_element().or(closing.map(|at| at..at)) {
            Some(bytes) => (bytes, run),
            None => (self.metadata.clone(), format!("<metadata>{run}</metadata>")),
        }];
        for disk in self.disks.iter().filter(|_| has_new_aliases) {
            if let Some(Alias::Free(bytes)) = &disk.alias {
                edits.push((bytes.clone(), format!("<alias name='{OWN_ALIAS}{:016x}'/>", fastrand::u64(..))));
            }
        }
        edits.sort_by_key(|(bytes, _)| bytes.start);
        let mut changed = self.xml.to_owned();
        edits.into_iter().rev().for_each(|(bytes, text)| changed.replace_range(bytes, &text));
        changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn xml(rest: &str) -> String {
        format!("<domain><name>é &amp; co</name><uuid>1-2</uuid>{rest}</domain>")
    }

    fn nbd(name: &str) -> String {
        format!("<source protocol='nbd'><host socket='/s/{name}.kelpie'/></source>")
    }

    #[test]
    fn only_disks_whose_sockets_are_named_for_kelpie_are_taken() {
        let xml = xml("<devices>
            <disk type='vhostuser'><source type='unix' path='/s/a.b.kelpie'/></disk>
            <disk type='network'><source protocol='nbd'><host socket='/s/image@v1.kelpie'/></source></disk>
            <disk type='vhostuser'><source type='unix' path='/s/vda.sock'/></disk>
            <disk type='file'><source file='/s/c.kelpie'/></disk>
            <disk type='file' device='cdrom'/>
            <interface type='vhostuser'><source type='unix' path='/s/d.kelpie'/></interface>
          </devices>
          <seclabel model='selinux'><label>a:b:c</label></seclabel>
          <seclabel model='dac'><label>+7:+8</label></seclabel>");
        let domain = Domain::parse(&xml).unwrap();
        let disks = Vec::from_iter(domain.disks.iter().map(|it| (it.name.as_str(), it.socket.protocol)));
        assert_eq!(disks, [("a.b", Protocol::Vhost), ("image@v1", Protocol::Nbd)]);
        assert_eq!((domain.name.as_str(), domain.user), ("é & co", Some(("+7".into(), "+8".into()))));
    }

    #[test]
    fn only_a_pc_is_taken_for_one() {
        for (os, is_pc) in [
            ("arch='x86_64' machine='pc-q35-7.2'", true),
            ("arch='i686' machine='pc'", true),
            ("arch='x86_64' machine='microvm'", false),
            ("arch='aarch64' machine='virt'", false),
            ("", false),
        ] {
            assert_eq!(Domain::parse(&xml(&format!("<os><type {os}/></os>"))).unwrap().is_pc, is_pc, "{os}");
        }
    }

    /// Bug 1820.
    #[test]
    fn disks_under_an_overlay_and_being_copied_to_are_found() {
        let xml = xml(&format!(
            "<devices><disk type='file'><driver><metadata_cache/></driver><source file='/top'/><target dev='vda'/>
             <backingStore type='network'>{}</backingStore><mirror type='network'>{}</mirror></disk></devices>",
            nbd("under"),
            nbd("copy")
        ));
        let disks = Domain::parse(&xml).unwrap().disks;
        let places = Vec::from_iter(disks.iter().map(|it| [&it.name, &it.place]));
        assert_eq!(places, [["under", "vda/backingStore"], ["copy", "vda/mirror"]]);
    }

    #[test]
    fn a_run_replaces_the_last_and_keeps_other_metadata_even_if_that_is_malformed() {
        let panel = "<p:customer xsi:a='b'>ü &lt; 1</p:customer>";
        for metadata in ["", "<metadata/>", &format!("<metadata xmlns:p='urn:p'>\n {panel}</metadata>")] {
            let once = Domain::parse(&xml(metadata)).unwrap().for_run("first", false);
            let twice = Domain::parse(&once).unwrap().for_run("second", false);
            assert_eq!(Domain::parse(&twice).unwrap().run().as_deref(), Some("second"));
            assert!(!twice.contains("first") && twice.contains(panel) == metadata.contains(panel), "{twice}");
        }
    }

    #[test]
    fn an_alias_is_changed_unless_the_operator_or_the_guest_knows_it() {
        for (rest, is_fixed) in [
            ("", false),
            ("<alias name='ua-kelpie-old'/>", false),
            ("<alias name='ua-mine'/>", true),
            ("<target bus='scsi'/>", true),
            ("<target bus='scsi'/><serial>1</serial>", false),
        ] {
            let xml = xml(&format!("<devices><disk type='network'>{}{rest}</disk></devices>", nbd("a")));
            let domain = Domain::parse(&xml).unwrap();
            let changed = domain.for_run("1", true);
            assert_eq!(
                [domain.disks[0].is_open_to_copies(), !changed.contains(OWN_ALIAS)],
                [is_fixed; 2],
                "{rest}"
            );
            assert!(!changed.contains("ua-kelpie-old"));
        }
    }
}
