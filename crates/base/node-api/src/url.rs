//! The URLs by which tools reach a disk or snapshot, as clients and the API see them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Token;

/// No disk's name or reserved export can begin with this, and a URL needn't escape it.
const PREFIX: char = '~';

/// The answer to `kelpie disk url`. It has no `Debug`, so that it can't end up in a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskUrl {
    /// `nbd://HOST:PORT/EXPORT`, or `nbd+unix:///EXPORT?socket=PATH`. With TLS, the scheme is `nbds`.
    pub url: String,
    /// The secret export name in it, which is good at any of that node's NBD addresses.
    pub export: String,
}

/// The text of a node's URLs, before and after the export's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UrlTemplate {
    pub before: String,
    pub after: String,
}

impl UrlTemplate {
    pub fn fill(&self, token: Token) -> DiskUrl {
        let export = url_export(token);
        DiskUrl { url: format!("{}{export}{}", self.before, self.after), export }
    }
}

fn url_export(token: Token) -> String {
    format!("{PREFIX}{:032x}", token.0)
}

/// The secret in a URL's export name.
pub fn parse_url_export(export: &str) -> Option<Token> {
    let token = Token(u128::from_str_radix(export.strip_prefix(PREFIX)?, 16).ok()?);
    (url_export(token) == export).then_some(token)
}

/// Whether an export's name is meant as a URL's, rightly spelt or not.
pub fn is_url(export: &str) -> bool {
    export.starts_with(PREFIX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_urls_export_has_one_spelling_which_no_disk_can_have_and_no_log_shows() {
        let template = UrlTemplate { before: "nbd://host:1/".into(), after: String::new() };
        let DiskUrl { url, export } = template.fill(Token(0xfeed));
        assert_eq!(url, format!("nbd://host:1/{export}"));
        assert_eq!(parse_url_export(&export), Some(Token(0xfeed)));
        assert!(
            is_url(&export) && !crate::is_reserved(&export) && crate::check_export_name(&export).is_err()
        );
        assert!(!crate::loggable(&export).contains("feed"));
        for other in ["~feed", "~", "vm", &export.to_uppercase(), &export.replace("~0", "~+")] {
            assert_eq!(parse_url_export(other), None, "{other}");
        }
    }
}
