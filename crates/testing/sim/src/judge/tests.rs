//! Each rule against a history that breaks it, and a nearly identical one that doesn't.

use std::rc::Rc;

use super::*;

struct Story {
    history: History,
    now: Tick,
}

impl Story {
    fn new() -> Self {
        Self { history: History::new(Rc::new(Image::blank(2))), now: 0 }
    }

    fn tick(&mut self) -> Tick {
        self.now += 1;
        self.now
    }

    fn issue(&mut self, index: usize, era: Era) -> Rc<Write> {
        let now = self.tick();
        let write = Rc::new(Write::new(now, era, now));
        self.history.write(index, &write);
        write
    }

    fn write(&mut self, index: usize, era: Era) -> Stamp {
        let write = self.issue(index, era);
        write.answered.set(self.tick());
        write.stamp
    }

    fn may_read(&mut self, era: Era, stamp: Stamp) -> bool {
        let reader = Reader { era, issued: self.tick(), answered: self.tick() };
        self.history.read(0, stamp, reader).is_ok()
    }
}

#[test]
fn a_saved_write_hides_all_before_it() {
    let mut story = Story::new();
    let (old, new) = (story.write(0, 1), story.write(0, 1));
    assert!(!story.may_read(2, old) && !story.may_read(2, ZEROS) && story.may_read(2, new));
}

#[test]
fn an_unanswered_write_that_was_shown_stays() {
    for era in [1, 2] {
        let mut story = Story::new();
        let stamp = story.issue(0, 1).stamp;
        assert!(story.may_read(1, ZEROS) && story.may_read(era, stamp) && !story.may_read(3, ZEROS));
    }
}

#[test]
fn a_snapshot_is_one_point_and_never_changes() {
    let mut story = Story::new();
    let issued = story.tick();
    let (first, second) = (story.write(0, 1), story.write(1, 1));
    let holds = |stamps: [Stamp; 2]| {
        let image = story.history.snapshot(issued);
        image.read(0, stamps[0]).and(image.read(1, stamps[1])).is_ok()
    };
    assert!(holds([ZEROS, ZEROS]) && holds([first, ZEROS]) && holds([first, second]));
    assert!(!holds([ZEROS, second]));

    let image = Rc::new(story.history.snapshot(issued));
    story.history = History::new(image.clone());
    assert!(story.may_read(2, first) && image.read(0, ZEROS).is_err());
}

#[test]
fn garbage_misplaced_sectors_and_torn_blocks_are_noticed() {
    assert_eq!(stamps(8, &[fill(5, 8..9), fill(3, 9..10), vec![0; 512]].concat()), Ok(vec![5, 3, ZEROS]));
    assert!(stamps(9, &fill(5, 8..9)).is_err());
    assert!(stamps(8, &[&fill(5, 8..10)[..512], &fill(3, 9..10)].concat()).is_err());
    let mut flipped = fill(5, 8..9);
    flipped[300] ^= 1;
    assert!(stamps(8, &flipped).is_err());
}
