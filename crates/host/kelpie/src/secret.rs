//! The files that hold a secret: making them, reading them, and keeping them from other users.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use kelpie_client::{Client, Credential, Key};
use kelpie_os::Secret;
use rustix::fs::{FileType, Mode, fchmod, fstat, fsync, syncfs};
use rustix::io::Errno;

use crate::error::{Context, Result};
use crate::output;

/// The shell makes the file in `kelpie secret > FILE`, and usually lets everyone read it.
pub fn print() -> Result {
    let stdout = std::io::stdout();
    if let Ok(status) = fstat(&stdout)
        && FileType::from_raw_mode(status.st_mode).is_file()
    {
        // If the file isn't ours to change, the node that reads it will warn.
        let _ = fchmod(&stdout, Mode::from_raw_mode(status.st_mode) - Mode::RWXG - Mode::RWXO);
    }
    output::write(format_args!("{}\n", Secret::generate().reveal()))
}

/// The client has checked the node's certificate, which a browser may not.
pub async fn print_dashboard_key(client: &Client) -> Result {
    let key = client.dashboard_key().await?;
    output::note(format_args!("This key works at https://{}/ until that node restarts.", client.address()));
    output::write(format_args!("{key}\n"))
}

/// Never replaces a file.
pub fn write_new_secret(path: &Path) -> std::io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", Secret::generate().reveal())?;
    file.sync_all()
}

/// Makes a file that somebody else has written outlast a power cut, with its name. It must not be a pipe.
pub fn sync_secret(path: &Path) -> std::io::Result<()> {
    let sync = |file: &File| match fsync(file) {
        // A file system that is read-only, as a container's secrets are, has nothing to save.
        Err(Errno::ROFS | Errno::INVAL) => Ok(()),
        outcome => outcome,
    };
    let file = File::open(path)?;
    sync(&file)?;
    // They differ if it is a link.
    for name in [std::path::absolute(path)?, path.canonicalize()?] {
        match File::open(name.parent().expect("a file is in a folder")) {
            // The node may be let through a folder that it can't list.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => syncfs(&file)?,
            folder => sync(&folder?)?,
        }
    }
    Ok(())
}

pub fn read_secret(path: &Path) -> Result<Secret> {
    let contents = kelpie_client::read_text(path).on("read the secret file", path)?;
    Secret::parse(&contents).on("use the secret file", path)
}

/// Where the secret that is to replace the one in `path` is put.
pub fn new_secret_path(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

/// The secret in `path`, and the new one if a sound one is beside it.
pub fn read_secrets(path: &Path) -> Result<(Secret, Option<Secret>)> {
    // In this order, since the new may be moved over the old in between.
    let new = read_secret(&new_secret_path(path)).ok();
    Ok((read_secret(path)?, new))
}

/// It works before, during and after a change of the secret.
pub fn read_credential(path: &Path) -> Result<Credential> {
    let credential = |secret| Credential::from(api_key(&secret));
    Ok(match read_secrets(path)? {
        (present, Some(new)) => credential(new).or(credential(present)),
        (present, None) => credential(present),
    })
}

pub fn api_key(secret: &Secret) -> Key {
    Key::new(secret.reveal().as_bytes())
}

/// Not a refusal: container runtimes mount secrets this way, in a folder that is private.
pub fn warn_if_exposed(path: &Path) {
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o066 != 0) {
        tracing::warn!(file = %path.display(), "other users of this machine can read or change this key; run chmod go= on it");
    }
}
