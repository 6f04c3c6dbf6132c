//! Noticing that a copy has been removed in the middle of an operation.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_types::{Map, ObjectId};

/// The objects that operations are under way on.
#[derive(Clone, Default)]
pub struct Watches(Rc<RefCell<Map<ObjectId, Rc<Cell<bool>>>>>);

#[derive(Clone)]
pub struct Watch {
    pub object: ObjectId,
    interrupted: Rc<Cell<bool>>,
    all: Watches,
}

impl Watches {
    pub fn watch(&self, object: ObjectId) -> Watch {
        Watch {
            object,
            interrupted: self.0.borrow_mut().entry(object).or_default().clone(),
            all: self.clone(),
        }
    }

    /// Interrupts the watches made so far, and says whether there were any.
    pub fn interrupt(&self, object: ObjectId) -> bool {
        self.0.borrow_mut().remove(&object).map(|interrupted| interrupted.set(true)).is_some()
    }
}

impl Watch {
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.get()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        if !self.is_interrupted() && Rc::strong_count(&self.interrupted) == 2 {
            self.all.0.borrow_mut().remove(&self.object);
        }
    }
}
