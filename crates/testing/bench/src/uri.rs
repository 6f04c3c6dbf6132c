//! `nbd://HOST[:PORT]/EXPORT`, `nbd+unix:///EXPORT?socket=PATH` and `vhost-user:PATH`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

const PORT_DEFAULT: u16 = 10809;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Uri {
    pub(crate) server: Server,
    pub(crate) export: String,
    /// What reports call the disk, if its export doesn't say which it is.
    pub(crate) label: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Server {
    /// A host and a port.
    Tcp(String),
    Unix(PathBuf),
    /// A socket that serves one disk, so the export is empty.
    Vhost(PathBuf),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected nbd://HOST[:PORT]/EXPORT, nbd+unix:///EXPORT?socket=PATH or vhost-user:PATH")]
pub struct UriError;

impl FromStr for Uri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Self, UriError> {
        if let Some(path) = text.strip_prefix("vhost-user:").filter(|path| !path.is_empty()) {
            return Ok(Self { server: Server::Vhost(path.into()), export: String::new(), label: None });
        }
        if let Some(rest) = text.strip_prefix("nbd+unix://") {
            let (path, socket) = rest.split_once("?socket=").ok_or(UriError)?;
            let export = path.strip_prefix('/').unwrap_or(path).into();
            return Ok(Self { server: Server::Unix(socket.into()), export, label: None });
        }
        let rest = text.strip_prefix("nbd://").ok_or(UriError)?;
        let (authority, export) = rest.split_once('/').unwrap_or((rest, ""));
        let address = match authority.rsplit_once(':') {
            _ if authority.is_empty() => return Err(UriError),
            Some((_, port)) if port.parse::<u16>().is_ok() => authority.into(),
            Some(_) if !authority.ends_with(']') => return Err(UriError),
            _ => format!("{authority}:{PORT_DEFAULT}"),
        };
        Ok(Self { server: Server::Tcp(address), export: export.into(), label: None })
    }
}

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(label) = &self.label {
            return f.write_str(label);
        }
        match &self.server {
            Server::Tcp(address) => write!(f, "nbd://{address}/{}", self.export),
            Server::Unix(path) => write!(f, "nbd+unix:///{}?socket={}", self.export, path.display()),
            Server::Vhost(path) => write!(f, "vhost-user:{}", path.display()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uris_parse_or_are_refused() {
        for (text, meaning) in [
            ("nbd://host:1/disk@snap", "nbd://host:1/disk@snap"),
            ("nbd://host", "nbd://host:10809/"),
            ("nbd://[::1]/a", "nbd://[::1]:10809/a"),
            ("nbd+unix:///a?socket=/run/x", "nbd+unix:///a?socket=/run/x"),
            ("vhost-user:/run/a.sock", "vhost-user:/run/a.sock"),
        ] {
            assert_eq!(text.parse::<Uri>().unwrap().to_string(), meaning);
        }
        for text in ["", "host/a", "nbd:///a", "nbd://host:port/a", "nbd+unix:///a", "nbds://host/a"] {
            assert_eq!(text.parse::<Uri>(), Err(UriError), "{text}");
        }
    }
}
