//! Shares out the memory for requests under way and replies not yet sent.
//!
//! A connection may hold an eighth of what the others leave, and never less than a small floor. So
//! stalled clients take ever smaller shares, and a connection only ever waits for its own requests.
//! A few at a time may overdraw, to take in the rest of one write that a front end is holding back.

use std::cell::Cell;
use std::rc::Rc;

const FLOOR: usize = 64 << 10;
const SHARE_DIVISOR: usize = 8;
const OVERDRAFTS_MAX: usize = 4;

pub struct Budget {
    total: usize,
    used: Cell<usize>,
    overdrafts: Cell<usize>,
}

impl Budget {
    pub fn new(total: usize) -> Rc<Self> {
        Rc::new(Self { total, used: Cell::new(0), overdrafts: Cell::new(0) })
    }
}

/// What one connection holds.
pub struct Account {
    budget: Rc<Budget>,
    held: usize,
    /// Held as well, but not at the others' expense.
    overdraft: usize,
}

impl Account {
    pub fn new(budget: Rc<Budget>) -> Self {
        Self { budget, held: 0, overdraft: 0 }
    }

    /// An empty account with the same budget.
    pub fn sibling(&self) -> Self {
        Self::new(self.budget.clone())
    }

    pub fn held(&self) -> usize {
        self.held + self.overdraft
    }

    pub fn allowance(&self) -> usize {
        let others = self.budget.used.get() - self.held;
        (self.budget.total.saturating_sub(others) / SHARE_DIVISOR).max(FLOOR)
    }

    /// Always succeeds on an empty account; callers cut their work to the allowance.
    pub fn try_take(&mut self, bytes: usize) -> bool {
        let fits = self.held() == 0 || self.held() + bytes <= self.allowance();
        if fits {
            self.take(bytes);
        }
        fits
    }

    /// Ignores the allowance, so the caller must have a bound of its own.
    pub fn take(&mut self, bytes: usize) {
        self.held += bytes;
        self.budget.used.set(self.budget.used.get() + bytes);
    }

    pub fn try_overdraw(&mut self, bytes: usize) -> bool {
        if self.try_take(bytes) {
            return true;
        }
        let overdrafts = self.budget.overdrafts.get() + usize::from(self.overdraft == 0);
        if overdrafts <= OVERDRAFTS_MAX {
            self.budget.overdrafts.set(overdrafts);
            self.overdraft += bytes;
        }
        self.overdraft > 0
    }

    pub fn give_back(&mut self, bytes: usize) {
        let repaid = bytes.min(self.overdraft);
        self.overdraft -= repaid;
        if repaid > 0 && self.overdraft == 0 {
            self.budget.overdrafts.update(|count| count - 1);
        }
        self.held -= bytes - repaid;
        self.budget.used.set(self.budget.used.get() - (bytes - repaid));
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.give_back(self.held());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn greedy(budget: &Rc<Budget>) -> Account {
        let mut account = Account::new(budget.clone());
        while account.try_take(4096) {}
        account
    }

    #[test]
    fn ten_stalled_clients_leave_a_good_share() {
        let budget = Budget::new(64 << 20);
        let stalled: Vec<_> = (0..10).map(|_| greedy(&budget)).collect();
        assert!(greedy(&budget).held >= 2 << 20);
        drop(stalled);
        assert_eq!(greedy(&budget).held, 8 << 20);
    }

    #[test]
    fn only_a_few_are_overdrawn_at_a_time() {
        let budget = Budget::new(64 << 20);
        let mut accounts: Vec<_> = (0..6).map(|_| greedy(&budget)).collect();
        let granted: Vec<_> = accounts.iter_mut().map(|account| account.try_overdraw(32 << 20)).collect();
        assert_eq!(granted, [true, true, true, true, false, false]);
        assert!(greedy(&budget).held >= 3 << 20);
        accounts.remove(0);
        assert!(accounts[3].try_overdraw(32 << 20) && !accounts[4].try_overdraw(32 << 20));
    }

    #[test]
    fn a_crowd_gets_only_the_floor() {
        let budget = Budget::new(64 << 20);
        let stalled: Vec<_> = (0..1000).map(|_| greedy(&budget)).collect();
        assert_eq!(stalled[999].held, FLOOR);
        assert!(budget.used.get() <= (64 << 20) + 1000 * FLOOR);
    }
}
