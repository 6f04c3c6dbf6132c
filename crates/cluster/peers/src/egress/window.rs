//! How many bytes it takes to keep the holders busy, and no more: a congestion window that goes by delay.
//!
//! The bottleneck may be the link, a thread at either end, or a drive, and it moves. Whichever it is, bytes beyond
//! what it can carry only queue there, and that shows as delay.

use std::time::Duration;

/// The window widens while a transfer takes less than this many times its base delay. Otherwise it narrows.
const DELAY_FACTOR: u32 = 2;
/// Longer than this is a queue, whatever the base delay, unless pings are slow too. A node that has taken others' queues
/// for its base would otherwise widen at their expense, until their guests' requests failed.
const DELAY_MAX: Duration = Duration::from_millis(250);
const SMOOTHING: u32 = 8;
/// A long transfer is slower than a short one without any queue, so each power of two has its own base delay.
const SIZE_CLASSES: usize = 8;
const SMALLEST_CLASS_BYTES: usize = 16 << 10;

pub(super) struct Window {
    width: usize,
    min: usize,
    max: usize,
    /// How long a transfer takes when this node has little else on its way.
    base_delays: [Option<Duration>; SIZE_CLASSES],
    /// How many transfers in a row have been far quicker than their base delay.
    quick_run: u32,
    /// So many show that the way has got shorter.
    quick_run_min: u32,
    delay_max: Duration,
}

/// A transfer that has been stored.
pub(super) struct Sample {
    pub bytes: usize,
    /// The bytes that were in flight when it began.
    pub ahead: usize,
    pub took: Duration,
    /// Up to this long counts as no queue, whatever the base delay.
    pub tolerance: Duration,
}

impl Window {
    pub fn new(min: usize, max: usize, quick_run_min: u32) -> Self {
        let width = (2 * min).min(max);
        Self {
            width,
            min,
            max,
            base_delays: Default::default(),
            quick_run: 0,
            quick_run_min,
            delay_max: DELAY_MAX,
        }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    pub fn min(&self) -> usize {
        self.min
    }

    /// Pings wait in no drive's queue. So what they take is the length of the way, which only a wide window fills.
    pub fn allow_for(&mut self, round_trip: Duration) {
        self.delay_max = DELAY_MAX.max(round_trip * DELAY_FACTOR);
    }

    pub fn adapt(&mut self, Sample { bytes, ahead, took, tolerance }: Sample) {
        let class = ((bytes / SMALLEST_CLASS_BYTES).max(1).ilog2() as usize).min(SIZE_CLASSES - 1);
        let base = self.base_delays[class].get_or_insert(took);
        // Delay that even the narrowest window has isn't of this node's making. So when the way gets longer, the
        // window narrows, learns that, and widens again.
        if ahead < self.min / 2 || (ahead < self.min && self.width == self.min) {
            // One stall mustn't make every later queue look short.
            *base = (*base * (SMOOTHING - 1) + took.min(*base * 2 + Duration::from_millis(1))) / SMOOTHING;
        }
        // And when it gets shorter, the queue that takes its place must not pass for the way.
        self.quick_run = if took * DELAY_FACTOR < *base { self.quick_run.saturating_add(1) } else { 0 };
        if self.quick_run >= self.quick_run_min {
            *base = took * DELAY_FACTOR;
        }
        let was_in_use = 2 * (ahead + bytes) >= self.width;
        let width = match took <= (*base * DELAY_FACTOR).max(tolerance).min(self.delay_max) {
            true if was_in_use => self.width + bytes / 2,
            true => self.width,
            false => self.width.saturating_sub(bytes / 2),
        };
        self.width = width.clamp(self.min, self.max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3703.
    #[test]
    fn a_window_widens_on_a_way_that_pings_find_long_too() {
        let (mut window, took) = (Window::new(1 << 20, 24 << 20, 1), Duration::from_millis(600));
        window.allow_for(took);
        for _ in 0..1000 {
            window.adapt(Sample { bytes: 256 << 10, ahead: window.width(), took, tolerance: Duration::ZERO });
        }
        assert_eq!(window.width(), 24 << 20);
    }

    /// Bug 2057.
    #[test]
    fn a_window_that_has_only_met_long_queues_stays_narrow() {
        let mut window = Window::new(1 << 20, 24 << 20, 1);
        for _ in 0..1000 {
            window.adapt(Sample {
                bytes: 256 << 10,
                ahead: window.width(),
                took: Duration::from_millis(600),
                tolerance: Duration::ZERO,
            });
        }
        assert_eq!(window.width(), window.min());
    }
}
