//! Finishing a salvage that was under way when its cluster was upgraded from folder format 9.
//!
//! That had three steps: a record, a checkpoint that stored the tail as if it had come far later, and a leap to there.

use kelpie_inode::{Action, Checkpoint, Op};
use kelpie_log::{Deposed, Payload, Replay, Writer};
use kelpie_types::{Position, codec};

fn ops(replay: &Replay) -> impl DoubleEndedIterator<Item = (Position, Op)> {
    let decode =
        |(position, record): &(Position, Payload)| Some((*position, codec::decode(&record.head).ok()?));
    replay.records.iter().filter_map(decode)
}

/// Whether only the record was made. A branch then does what the other two steps were for.
pub(crate) fn has_unfinished_salvage(replay: &Replay) -> bool {
    let is_old_salvage = |(_, op): (Position, Op)| match op.action()? {
        Action::Salvaged { .. } => Some(true),
        Action::Branch { .. } => Some(false),
        _ => None,
    };
    ops(replay).rev().find_map(is_old_salvage) == Some(true)
}

/// Makes the leap, if only that is missing. Nothing but another salvage can have been recorded since the checkpoint.
pub(crate) async fn finish_leap(writer: &Writer, replay: &mut Replay) -> Result<(), Deposed> {
    let Ok(mut checkpoint) = codec::decode::<Checkpoint>(&replay.state) else { return Ok(()) };
    let Some(distance) = checkpoint.prepare_leap(replay.through, ops(replay)) else { return Ok(()) };
    (replay.state, replay.records) = (codec::encode(&checkpoint), Vec::new());
    writer.commit(writer.last()).await?;
    while !writer.is_trimmed() {
        writer.checkpoint(writer.last(), replay.state.clone(), true).await?;
    }
    writer.leap(distance).await?;
    replay.through = writer.last();
    Ok(())
}
