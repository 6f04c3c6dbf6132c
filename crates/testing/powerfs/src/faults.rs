//! The harm that waits for a certain operation.

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Power {
    #[default]
    On,
    /// Nothing is answered: the drive has stalled, or the power is off.
    Holding,
    /// Everything fails.
    Dead,
}

/// So many operations of a kind, on the names that contain a text.
pub struct Rule {
    operation: String,
    name: String,
    count: u64,
}

impl Rule {
    pub fn parse(operation: &str, name: &str, count: &str) -> Option<Rule> {
        let name = if name == "-" { "" } else { name };
        Some(Rule { operation: operation.into(), name: name.into(), count: count.parse().ok()? })
    }

    /// Counts the operation off, if it is one of them.
    fn takes(&mut self, operation: &str, name: &str) -> bool {
        // An `overwrite` is also a `sync`, and mustn't count twice.
        let is_of_kind = self.operation == operation || (self.operation == "any" && operation != "overwrite");
        let is_taken = self.count > 0 && is_of_kind && name.contains(&self.name);
        self.count -= u64::from(is_taken);
        is_taken
    }
}

#[derive(Default)]
pub struct Faults {
    pub power: Power,
    /// The drive holds at the last of these.
    pub trap: Option<Rule>,
    /// These fail.
    pub failures: Option<Rule>,
    /// The chance that a long write stops early.
    pub short_writes: f64,
}

impl Faults {
    /// Called as each change begins. A trap lets it happen, unsynced, but its answer is kept back.
    pub fn begin(&mut self, operation: &str, name: &str) -> Result<(), i32> {
        if self.failures.as_mut().is_some_and(|rule| rule.takes(operation, name)) {
            return Err(libc::EIO);
        }
        if self.trap.take_if(|rule| rule.takes(operation, name) && rule.count == 0).is_some() {
            self.power = Power::Holding;
        }
        Ok(())
    }
}
