//! Ways in which an object could come to have fewer than three good copies unnoticed, or its last go unused.
//! Each has a control.

mod fetched_copy;
mod hand_over;
mod hidden_drives;
mod low_limit;
mod promoted_writes;
mod seen_damage;
mod seen_damage_on_drives;
mod short_search;
mod stale_answers;
mod unreadable_maps;
