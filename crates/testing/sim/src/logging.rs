//! Logs stamped with virtual time and the node that wrote them.

use std::cell::RefCell;
use std::fmt;

use kelpie_sim_env::World;
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static WORLD: RefCell<Option<World>> = const { RefCell::new(None) };
}

struct VirtualTime;

impl FormatTime for VirtualTime {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        WORLD.with_borrow(|world| {
            let Some(world) = world else { return Ok(()) };
            let node = world.current_machine().map(|machine| machine.address().to_string());
            write!(out, "{:11.6} {:<6}", world.elapsed().as_secs_f64(), node.unwrap_or_default())
        })
    }
}

/// Prints the logs of every simulation in this process from now on. It doesn't change what a seed does.
pub fn print_logs(level: Level) {
    // Only the first call counts, so that several tests may ask.
    let _ = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_timer(VirtualTime)
        .log_internal_errors(false)
        .try_init();
}

/// Says which world this thread's logs come from.
pub(crate) fn follow(world: Option<World>) {
    WORLD.set(world);
}
