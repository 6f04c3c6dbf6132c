//! Where the server listens.

use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io, net::SocketAddr, str::FromStr};

use kelpie_event_loop::Closer;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::silence;

/// Every guest of a restarted node reconnects at once.
const BACKLOG: i32 = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not an NBD address: use IP:PORT or unix:PATH")]
pub struct EndpointError(String);

impl FromStr for Endpoint {
    type Err = EndpointError;

    fn from_str(text: &str) -> Result<Self, EndpointError> {
        match text.strip_prefix("unix:") {
            Some(path) if !path.is_empty() => Ok(Self::Unix(path.into())),
            _ => text.parse().map(Self::Tcp).map_err(|_| EndpointError(text.to_owned())),
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(out),
            Self::Unix(path) => write!(out, "unix:{}", path.display()),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BindError {
    #[error("cannot listen on {0}: it is already in use; stop what is using it, or choose another")]
    InUse(Endpoint),
    #[error("cannot listen on {0}: {1}")]
    Io(Endpoint, io::Error),
}

/// A listening socket. Binding needs no runtime, so a node can fail early.
#[derive(Debug)]
pub struct Listener {
    /// Set until it is dropped.
    socket: Option<Socket>,
    endpoint: Endpoint,
}

impl Listener {
    /// Replaces a Unix socket that a dead process left behind, but not a live one or any other file.
    pub fn bind(endpoint: &Endpoint) -> Result<Self, BindError> {
        let bound = match endpoint {
            Endpoint::Tcp(address) => Self::bind_tcp(*address),
            Endpoint::Unix(path) => Self::bind_unix(path),
        };
        bound.map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => BindError::InUse(endpoint.clone()),
            _ => BindError::Io(endpoint.clone(), error),
        })
    }

    /// With the real port, if 0 was asked for.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub(crate) fn socket(&self) -> &Socket {
        self.socket.as_ref().expect("it has not been dropped")
    }

    fn bind_tcp(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        // Accepted sockets inherit these.
        socket.set_tcp_nodelay(true)?;
        silence::set_probes(&socket)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().expect("a TCP socket has an IP address");
        Self::listen(socket, Endpoint::Tcp(address))
    }

    fn bind_unix(path: &Path) -> io::Result<Self> {
        let address = SockAddr::unix(path)?;
        if fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket()) {
            let probe = Socket::new(Domain::UNIX, Type::STREAM, None)?;
            probe.set_nonblocking(true)?;
            if probe.connect(&address).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) {
                fs::remove_file(path)?;
            }
        }
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.bind(&address)?;
        Self::listen(socket, Endpoint::Unix(path.to_owned()))
    }

    fn listen(socket: Socket, endpoint: Endpoint) -> io::Result<Self> {
        socket.listen(BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket: Some(socket), endpoint })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Endpoint::Unix(path) = &self.endpoint {
            // If this fails, the next bind replaces the file.
            let _ = fs::remove_file(path);
            // Clients in its backlog may have sent descriptors.
            Closer::default().close(self.socket.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endpoints_parse_and_print() {
        for text in ["127.0.0.1:10809", "[::1]:1", "unix:/run/kelpie.sock"] {
            assert_eq!(text.parse::<Endpoint>().unwrap().to_string(), text);
        }
        for text in ["", "unix:", "10809", "1.2.3.4"] {
            assert!(text.parse::<Endpoint>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_taken_port_is_refused() {
        let first = Listener::bind(&"127.0.0.1:0".parse().unwrap()).unwrap();
        assert!(matches!(Listener::bind(first.endpoint()), Err(BindError::InUse(_))));
    }

    #[test]
    fn accepted_sockets_notice_dead_clients() {
        let listener = Listener::bind(&"127.0.0.1:0".parse().unwrap()).unwrap();
        let _client = std::net::TcpStream::connect(listener.endpoint().to_string()).unwrap();
        listener.socket().set_nonblocking(false).unwrap();
        let (accepted, _) = listener.socket().accept().unwrap();
        assert!(accepted.tcp_nodelay().unwrap() && accepted.keepalive().unwrap());
        let probing = accepted.tcp_keepalive_interval().unwrap() * accepted.tcp_keepalive_retries().unwrap();
        assert_eq!((accepted.tcp_keepalive_time().unwrap() + probing).as_secs(), 30);
    }

    #[test]
    fn only_a_stale_socket_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("nbd");
        let endpoint = Endpoint::Unix(path.clone());
        drop(std::os::unix::net::UnixListener::bind(&path).unwrap());
        let live = Listener::bind(&endpoint).unwrap();
        assert!(matches!(Listener::bind(&endpoint), Err(BindError::InUse(_))));
        drop(live);
        fs::write(&path, "precious").unwrap();
        assert!(Listener::bind(&endpoint).is_err());
        assert_eq!(fs::read(&path).unwrap(), b"precious");
    }
}
