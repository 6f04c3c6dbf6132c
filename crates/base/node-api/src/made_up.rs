//! The names that Kelpie makes up for disks, and whose they are.
//!
//! Most are an older name with a suffix. That is longer, and so begins with prefixes that the older one didn't. So a
//! token's prefix is compared with the name that it came from.

/// So much of a name is kept in any that is made from it. The rest is room for the suffix.
pub const STEM_LENGTH_MAX: usize = 90;
/// The suffixes of `NAME.deleted-ID-N`, and of drafts such as `NAME.importing-HEX`.
pub const DELETED_SUFFIX: &str = "deleted";
pub const IMPORTING_SUFFIX: &str = "importing";
pub const RESTORING_SUFFIX: &str = "restoring";
pub const DRAFT_ID_DIGITS: usize = 16;
/// How the name of a disk begins that has lost its own: `recovered-ID-N`.
pub const RECOVERED_STEM: &str = "recovered";

/// The `ID` of `WORD-ID-N`.
fn id_after(word: &str, text: &str) -> Option<u64> {
    let (id, attempt) = text.strip_prefix(word)?.strip_prefix('-')?.split_once('-')?;
    attempt.parse::<u64>().and(id.parse()).ok()
}

/// The name that this one was made from, or as much of it as was kept.
fn stem_of(name: &str) -> Option<&str> {
    let (stem, suffix) = name.rsplit_once('.')?;
    let is_draft = suffix.split_once('-').is_some_and(|(purpose, id)| {
        [IMPORTING_SUFFIX, RESTORING_SUFFIX].contains(&purpose)
            && id.len() == DRAFT_ID_DIGITS
            && id.bytes().all(|byte| byte.is_ascii_hexdigit())
    });
    (is_draft || id_after(DELETED_SUFFIX, suffix).is_some()).then_some(stem)
}

/// Whether a token with this prefix reaches `NAME` or `NAME@SNAP`. Nothing says whose a recovered disk was, so none
/// reaches that.
pub fn prefix_reaches(prefix: &str, export: &str) -> bool {
    let mut name = export.split_once('@').map_or(export, |(disk, _snapshot)| disk);
    while let Some(stem) = stem_of(name) {
        name = stem;
    }
    name.starts_with(prefix) && id_after(RECOVERED_STEM, name).is_none()
}

/// If the catalog has made this name up: how the disk's own name began, if that is known, and the disk's id.
pub fn parse_made_up_name(name: &str) -> Option<(&str, u64)> {
    match name.rsplit_once('.') {
        Some((stem, suffix)) => Some((stem, id_after(DELETED_SUFFIX, suffix)?)),
        None => Some(("", id_after(RECOVERED_STEM, name)?)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_made_up_name_is_reached_by_exactly_the_prefixes_that_reached_the_name_that_it_came_from() {
        let suffixes = [".deleted-529-25", ".importing-0123456789abcdef", ".restoring-0123456789abcdef", ""];
        for name in ["acme", "acme.", "acme.web", "acme.deleted-items", "acme.importing-db"] {
            for (first, second) in suffixes.iter().flat_map(|first| suffixes.map(|second| (first, second))) {
                let made_up = format!("{name}{first}{second}");
                for prefix in (1..=made_up.len()).map(|length| &made_up[..length]) {
                    for export in [made_up.clone(), format!("{made_up}@s.t")] {
                        assert_eq!(
                            prefix_reaches(prefix, &export),
                            name.starts_with(prefix),
                            "{prefix} {export}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn no_prefix_reaches_a_recovered_disk() {
        assert!(
            !prefix_reaches("re", "recovered-529-25") && !prefix_reaches("re", "recovered-1-2.deleted-1-3")
        );
        assert!(prefix_reaches("re", "recovered-files") && prefix_reaches("re", "recovered-529"));
    }
}
