//! How fast a counter is rising, leaving out the time before it began to.

use std::collections::VecDeque;

use kelpie_env::Instant;

const SAMPLES_MIN: usize = 3;
const SAMPLES_MAX: usize = 6;

#[derive(Default)]
pub(crate) struct Speed {
    last: u64,
    /// Those taken since the counter began to rise. Empty while it is at rest.
    samples: VecDeque<(Instant, u64)>,
}

impl Speed {
    pub fn sample(&mut self, now: Instant, bytes: u64) {
        if std::mem::replace(&mut self.last, bytes) != bytes || !self.samples.is_empty() {
            self.samples.push_back((now, bytes));
        }
        if self.samples.len() > SAMPLES_MAX {
            self.samples.pop_front();
            if self.samples[0].1 == bytes {
                self.samples.clear();
            }
        }
    }

    /// `None` if it has begun too recently to tell.
    pub fn bytes_per_second(&self) -> Option<u64> {
        let Some((first, last)) = self.samples.front().zip(self.samples.back()) else { return Some(0) };
        (self.samples.len() >= SAMPLES_MIN)
            .then(|| ((last.1 - first.1) as f64 / (last.0 - first.0).as_secs_f64()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_first_figure_after_a_rest_is_already_right() {
        let mut speed = Speed::default();
        let counts = [0, 0, 1, 101, 201, 301, 301, 301, 301, 301, 301, 302];
        let figures = counts.into_iter().zip(0..).map(|(bytes, second)| {
            speed.sample(Instant::default() + Duration::from_secs(second), bytes);
            speed.bytes_per_second()
        });
        let figures: Vec<_> = figures.collect();
        assert_eq!(figures[..6], [Some(0), Some(0), None, None, Some(100), Some(100)]);
        assert_eq!(figures[10..], [Some(0), None]);
    }
}
