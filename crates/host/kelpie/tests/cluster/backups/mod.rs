//! `kelpie snapshot diff`.

mod diffs;
