//! The private file beside a reservation's socket: what it serves, and which processes have had what.
//!
//! A VM that uses a socket never sees its secret export name. So if the path is given to a new reservation,
//! the old VM's QEMU, reconnecting, would look just like the new one. So a process is bound to the export
//! that it had. That ends only when it exits, or when it has given the disk up and a detach without force follows.
//! The note outlives the socket and the node's process for as long as any process is bound. Nothing shows that a
//! client which can't be identified has exited, so that one stays bound until an operator removes the note.
//!
//! A VM's folder of sockets may be removed with the VM, and made again for another, while a QEMU that was forced out is
//! still running. So the processes that can be identified are also in a spare note, in the run directory.
//!
//! After a power cut those processes are gone, and the disk's log says what to serve. So a note is synced only for a
//! snapshot or a declared machine, of which no log knows.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use kelpie_nbd::Departure;
use kelpie_node_api::{GuestSocket, Machine, OutagePolicy, SocketExport};
use kelpie_vhost::declaration;
use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::process::Process;

const SUFFIX: &str = ".reserved";
/// A file of its own, so that the note stays as 0.2.0 wrote it.
const OUTCAST_SUFFIX: &str = ".outcast";
/// The kernel writes a file a page at a time, and a kill or a lack of room can end a write between two.
const IN_PLACE_MAX: usize = 4096;

#[derive(Serialize, Deserialize)]
pub struct Note {
    /// Nodes on one machine may share a directory.
    pub node: String,
    pub service: Option<Service>,
    pub clients: Vec<Client>,
    /// The spare note is stored as if for a socket at this path.
    #[serde(skip)]
    spare: Option<PathBuf>,
}

/// It has no `Debug`, since the export is a secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Service {
    pub socket: GuestSocket,
    pub disk: String,
    pub export: String,
    pub outage: OutagePolicy,
}

#[derive(Serialize, Deserialize)]
pub struct Client {
    /// Unknown if the node can't see it, as from another container.
    pub process: Option<Process>,
    pub export: String,
    /// Unset if the connection has ended, or an earlier process of this node had it.
    #[serde(skip)]
    pub connection: Option<u64>,
    /// Set while it has a vhost-user connection, which outlives the node's process.
    #[serde(default)]
    pub relay: Option<NotedRelay>,
    /// It gave the disk up in good order, and so isn't trying to come back.
    pub has_finished: bool,
}

/// The socket may since have been closed, or come to serve something else.
#[derive(Clone, Serialize, Deserialize)]
pub struct NotedRelay {
    pub id: u64,
    pub service: Service,
}

/// What libvirt's hook can learn of a socket while the node is away, and whatever has become of names.
pub struct Noted {
    pub export: Option<SocketExport>,
    pub is_in_use: bool,
}

/// For root, which isn't the note's owner.
pub fn noted(socket: &Path) -> io::Result<Noted> {
    let note = Note::read_as_root(socket)?;
    Ok(Noted {
        is_in_use: note.iter().flat_map(|note| &note.clients).any(|client| !client.has_finished),
        export: note.and_then(|note| SocketExport::parse(&note.service?.export)),
    })
}

/// For libvirt's hook, once the socket is open. It needs no node, so it works beside one of 0.3.0.
pub fn declare(socket: &Path, machine: Machine) -> io::Result<()> {
    let service = Note::read_as_root(socket)?.and_then(|note| note.service);
    // Otherwise QEMU will find nobody there, and say so.
    service.map_or(Ok(()), |service| declaration::store(socket, &service.export, machine))
}

pub fn note_path(socket: &Path) -> PathBuf {
    beside(socket, SUFFIX)
}

pub fn beside(socket: &Path, suffix: &str) -> PathBuf {
    socket.with_file_name(format!(".{}{suffix}", socket.file_name().unwrap_or_default().display()))
}

/// Tells the hook of 0.3.0, which records saves, that the path's last process may have been given another export.
pub fn mark_outcast(socket: &Path) -> io::Result<()> {
    open(&beside(socket, OUTCAST_SUFFIX), File::options().write(true).create(true)).map(drop)
}

/// A mark that can't be removed only has a save refused.
pub fn unmark_outcast(socket: &Path) {
    let _ = fs::remove_file(beside(socket, OUTCAST_SUFFIX));
}

/// The socket that `file` is the note of, if it is one.
pub fn noted_socket(file: &Path) -> Option<PathBuf> {
    Some(file.with_file_name(file.file_name()?.to_str()?.strip_prefix('.')?.strip_suffix(SUFFIX)?))
}

impl Note {
    pub fn new(node: &str) -> Self {
        Self { node: node.into(), service: None, clients: Vec::new(), spare: None }
    }

    /// The socket's note, or else its spare, or else a new one of `node`'s. Spares' paths begin with `spares`.
    pub fn open(socket: &Path, spares: &Path, node: &str) -> io::Result<Self> {
        let digest = xxh3_128(socket.as_os_str().as_encoded_bytes());
        let mut spare = spares.to_owned();
        spare.as_mut_os_string().push(format!("{digest:032x}"));
        let found = Self::load(socket)?.or_else(|| Self::load(&spare).ok().flatten());
        Ok(Self { spare: Some(spare), ..found.unwrap_or_else(|| Self::new(node)) })
    }

    /// `None` if there is none that makes sense, as after a power cut. Processes that have ended are left out.
    pub fn load(socket: &Path) -> io::Result<Option<Self>> {
        Self::read(open(&note_path(socket), File::options().read(true)))
    }

    fn read_as_root(socket: &Path) -> io::Result<Option<Self>> {
        Self::read(open_unfollowed(&note_path(socket), File::options().read(true)))
    }

    fn read(file: io::Result<File>) -> io::Result<Option<Self>> {
        let Some(mut note) = read::<Self>(file)? else { return Ok(None) };
        note.clients.iter_mut().for_each(|client| client.process = client.process.map(Process::with_boot));
        // Or each restart of the node would leave one more entry for a VM that stays.
        let mut seen = HashSet::new();
        note.clients.retain(|client| {
            client.relay.is_some()
                || seen.insert((client.process, client.export.clone(), client.has_finished))
        });
        note.forget_exited();
        Ok(Some(note))
    }

    pub fn forget_exited(&mut self) {
        let is_connected = |client: &Client| client.connection.is_some() || client.relay.is_some();
        self.clients
            .retain(|client| is_connected(client) || !client.process.is_some_and(Process::has_exited));
    }

    /// Whether a process that still uses the path was given some other export than this.
    pub fn has_outcast(&self, export: &str) -> bool {
        let is_user = |it: &&Client| !it.has_finished && !it.process.is_some_and(Process::has_exited);
        self.clients.iter().filter(is_user).any(|client| client.export != export)
    }

    /// Whether the process may be one that is bound to some other export than this.
    pub fn may_have_had_other(&self, process: Option<Process>, export: &str) -> bool {
        let mut others = self.clients.iter().filter(|client| client.export != export);
        others.any(|client| client.process.zip(process).is_none_or(|(bound, process)| bound.may_be(process)))
    }

    /// The export has been detached here without force. A process that hadn't finished with it may only have
    /// been between two tries to reconnect, and stays bound.
    pub fn release(&mut self, export: &str) {
        self.clients.retain(|client| !(client.has_finished && client.export == export));
    }

    /// A process keeps one entry for each export that it has had, which tells how it last left.
    pub fn end_connection(&mut self, connection: u64, departure: Departure) {
        let own = self.clients.iter().position(|client| client.connection == Some(connection));
        let Client { process, export, .. } = self.clients.remove(own.expect("it was noted"));
        if departure != Departure::Unopened {
            let stands_for =
                |other| process.zip(other).map_or(process == other, |(own, other)| own.stands_for(other));
            let is_same = |other: &Client| stands_for(other.process) && other.export == export;
            self.clients.retain(|other| other.connection.is_some() || !is_same(other));
            // Clients that can't be identified share an entry, so one's goodbye says nothing of the others.
            let has_finished = departure == Departure::Orderly && process.is_some();
            self.clients.push(Client { process, export, connection: None, relay: None, has_finished });
        }
        self.forget_exited();
    }

    /// A client that can't be identified is left out, since removing the note is how an operator frees that.
    fn bindings(&self) -> Self {
        let identified = self.clients.iter().filter(|client| client.process.is_some());
        let bound = identified.map(|it| Client { export: it.export.clone(), relay: None, ..*it });
        Self { clients: bound.collect(), ..Self::new(&self.node) }
    }

    /// Removes the file if there is nothing to note.
    pub fn store(&self, socket: &Path) -> io::Result<()> {
        if let Some(Err(cause)) = self.spare.as_ref().map(|spare| self.bindings().store(spare)) {
            tracing::debug!(%cause, "cannot store a socket's spare note");
        }
        if self.service.is_none() && self.clients.is_empty() {
            return remove_if_present(&note_path(socket));
        }
        store(&note_path(socket), self)
    }
}

/// One of the node's files beside a socket. `None` if there is none that makes sense.
pub fn load<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    read(open(path, File::options().read(true)))
}

fn read<T: DeserializeOwned>(file: io::Result<File>) -> io::Result<Option<T>> {
    let file = match file {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // A crash may have left the end of a longer note behind this one.
    match serde_json::Deserializer::from_reader(io::BufReader::new(file)).into_iter().next() {
        Some(Ok(value)) => Ok(Some(value)),
        // To go on without it would free every process that it binds.
        Some(Err(error)) if error.is_io() => Err(error.into()),
        _ => Ok(None),
    }
}

pub fn store(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let text = serde_json::to_vec(value)?;
    if text.len() <= IN_PLACE_MAX {
        return write(path, &text);
    }
    let draft = path.with_added_extension("new");
    write(&draft, &text).and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))
}

pub fn sync_soon(socket: &Path) {
    sync_file_soon(note_path(socket));
}

/// On another thread, since guests mustn't wait for it.
pub fn sync_file_soon(file: PathBuf) {
    tokio::task::spawn_blocking(move || {
        let synced = file.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all());
        synced.inspect_err(|cause| tracing::warn!(%cause, "a socket's settings may not outlast a power cut"))
    });
}

fn write(path: &Path, text: &[u8]) -> io::Result<()> {
    let file = open(path, File::options().write(true).create(true))?;
    overwrite(&file, file.metadata()?.len() as usize, text)?;
    file.set_len(text.len() as u64)
}

/// In place, because replacing a file makes some filesystems wait for the drive, and a full one would refuse it.
fn overwrite(file: &impl FileExt, old_length: usize, text: &[u8]) -> io::Result<()> {
    // The end comes first. If there is no room for that, the old note is whole, and `load` ignores what follows it.
    let (start, end) = text.split_at(old_length.min(text.len()));
    file.write_all_at(end, start.len() as u64)?;
    file.write_all_at(start, 0)
}

pub fn open_unfollowed(path: &Path, options: &mut fs::OpenOptions) -> io::Result<File> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    options.mode(0o600).custom_flags(flags.bits().cast_signed()).open(path)
}

/// Refuses whatever another user may have put there.
fn open(path: &Path, options: &mut fs::OpenOptions) -> io::Result<File> {
    let file = open_unfollowed(path, options)?;
    let found = file.metadata()?;
    let is_ours = found.is_file() && found.nlink() == 1 && found.uid() == rustix::process::geteuid().as_raw();
    if is_ours { Ok(file) } else { Err(io::Error::other("the note beside it is not the node's own file")) }
}

pub fn remove_if_present(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// A file on a full filesystem, which takes a write as far as its last block reaches.
    struct Block(RefCell<[u8; 8]>);

    impl FileExt for Block {
        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<usize> {
            unreachable!("it is only written")
        }

        fn write_at(&self, mut bytes: &[u8], offset: u64) -> io::Result<usize> {
            io::Read::read(&mut bytes, &mut self.0.borrow_mut()[offset as usize..])
        }
    }

    #[test]
    fn no_write_that_a_kill_could_cut_short_goes_to_the_note_itself() {
        let folder = tempfile::tempdir().unwrap();
        let (socket, mut note) = (folder.path().join("vm.sock"), Note::new("n0"));
        for count in 1..=100 {
            let before = File::open(note_path(&socket)).ok().zip(fs::read(note_path(&socket)).ok());
            let export = format!("{count:050}");
            let client = Client { process: None, export, connection: None, relay: None, has_finished: false };
            note.clients.insert(0, client);
            note.store(&socket).unwrap();
            assert_eq!(Note::load(&socket).unwrap().unwrap().clients.len(), count);

            let Some((file, old)) = before else { continue };
            let now = io::read_to_string(file).unwrap().into_bytes();
            assert!(now == old || now.len() <= 4096, "more than a page was changed in place");
        }
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_note_that_has_no_room_to_grow_is_left_whole() {
        let file = Block(RefCell::default());
        for (old_length, text) in [(0, "one"), (3, "another"), (7, "kept")] {
            overwrite(&file, old_length, text.as_bytes()).unwrap();
            assert!(file.0.borrow().starts_with(text.as_bytes()));
        }
        overwrite(&file, 4, b"far too long").unwrap_err();
        assert!(file.0.borrow().starts_with(b"kept"), "the note is torn");
    }
}
