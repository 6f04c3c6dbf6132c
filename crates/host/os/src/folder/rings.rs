//! Which thread's ring a write goes to. It must be copied into aligned memory first, so a long one goes to a worker's.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use kelpie_env::{FileError, Local, Rt};
use kelpie_event_loop::Polling;

use super::outstanding::Outstanding;
use super::ring::Ring;
use super::stored::Stored;
use crate::workers::Workers;

/// Copying this much takes about as long as waking a thread.
const INLINE_WRITE_SIZE_MAX: usize = 128 << 10;

type Outcome<T> = Local<'static, Result<T, FileError>>;

pub struct Rings {
    own: Rc<Ring>,
    /// One for synced writes, which somebody is waiting for, and one for the rest.
    workers: Workers<Rc<Ring>>,
}

impl Rings {
    pub fn start(rt: &Rt, polling: Polling, outstanding: Outstanding) -> io::Result<Rc<Self>> {
        let own = Ring::start(rt, polling, outstanding.clone())?;
        let make_ring = move |rt| {
            Ring::start(&rt, Polling::Off, outstanding.clone())
                .expect("the kernel has given one ring already")
        };
        Ok(Rc::new(Self { own, workers: Workers::new("kelpie-write", 2, make_ring) }))
    }

    pub fn read(&self, file: &Arc<Stored>, offset: u64, length: usize) -> Outcome<Bytes> {
        self.own.read(file, offset, length)
    }

    pub fn write(&self, file: &Arc<Stored>, offset: u64, parts: Vec<Bytes>, then_sync: bool) -> Outcome<()> {
        if parts.iter().map(Bytes::len).sum::<usize>() <= INLINE_WRITE_SIZE_MAX {
            return self.own.write(file, offset, &parts, then_sync);
        }
        let file = file.clone();
        Box::pin(
            self.workers
                .ask(usize::from(then_sync), move |ring| ring.write(&file, offset, &parts, then_sync)),
        )
    }

    pub fn sync(&self, file: &Arc<Stored>) -> Outcome<()> {
        self.own.sync(file)
    }
}
