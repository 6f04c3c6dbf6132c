//! How a node's URLs are spelt, after the NBD project's `doc/uri.md`.

use std::os::unix::ffi::OsStrExt;

use kelpie_node_api::UrlTemplate;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

use crate::Endpoint;

const ESCAPED_IN_PATH: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

/// Chooses the endpoint that the most clients can use: the first TCP one, unless that needs a key and there is a Unix
/// socket. `host` stands in for an address that means every interface.
pub fn url_template(endpoints: &[Endpoint], host: &str, has_tls: bool) -> Option<UrlTemplate> {
    let chosen = endpoints.iter().min_by_key(|endpoint| matches!(endpoint, Endpoint::Tcp(_)) == has_tls)?;
    Some(match chosen {
        Endpoint::Tcp(address) => {
            let scheme = if has_tls { "nbds" } else { "nbd" };
            let before = match address.ip().is_unspecified() {
                true => format!("{scheme}://{host}:{}/", address.port()),
                false => format!("{scheme}://{address}/"),
            };
            UrlTemplate { before, after: String::new() }
        }
        Endpoint::Unix(path) => {
            // The client has another working directory.
            let path = std::path::absolute(path).unwrap_or_else(|_| path.clone());
            let path = percent_encode(path.as_os_str().as_bytes(), ESCAPED_IN_PATH);
            UrlTemplate { before: "nbd+unix:///".into(), after: format!("?socket={path}") }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spelt(endpoints: &[&str], has_tls: bool) -> Option<String> {
        let endpoints: Vec<_> = endpoints.iter().map(|text| text.parse().unwrap()).collect();
        url_template(&endpoints, "host", has_tls).map(|it| format!("{}EXPORT{}", it.before, it.after))
    }

    #[test]
    fn a_url_names_an_address_that_a_client_can_use() {
        assert_eq!(spelt(&[], false), None);
        assert_eq!(spelt(&["unix:/s", "[::1]:1", "1.2.3.4:2"], false).unwrap(), "nbd://[::1]:1/EXPORT");
        assert_eq!(spelt(&["0.0.0.0:1"], false).unwrap(), "nbd://host:1/EXPORT");
        assert_eq!(spelt(&["1.2.3.4:1"], true).unwrap(), "nbds://1.2.3.4:1/EXPORT");
        assert_eq!(
            spelt(&["1.2.3.4:1", "unix:/a b&c"], true).unwrap(),
            "nbd+unix:///EXPORT?socket=/a%20b%26c"
        );
    }
}
