//! A way to a node's API on which a test acts between a command's steps.

use std::io::{Read, Write, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use crate::harness::*;

/// Gives `command` an address that leads to `api`. `step` is called with the number of each piece that is sent there,
/// before that is passed on, and says whether the connection survives.
pub fn with_link<T>(api: &str, step: impl Fn(usize) -> bool + Sync, command: impl FnOnce(&str) -> T) -> T {
    let (address, pieces, is_over) = (fresh_address(), Mutex::new(0..), AtomicBool::new(false));
    let listener = TcpListener::bind(&address).unwrap();
    let carry = |near: TcpStream| {
        let (far, mut buffer) = (TcpStream::connect(api).unwrap(), vec![0; MIB]);
        [&near, &far].map(|end| end.set_nodelay(true)).into_iter().for_each(Result::unwrap);
        thread::scope(|scope| {
            scope.spawn(|| (copy(&mut &far, &mut &near), near.shutdown(Shutdown::Both)));
            while let Ok(length @ 1..) = (&near).read(&mut buffer)
                && pieces.lock().unwrap().next().is_some_and(&step)
                && (&far).write_all(&buffer[..length]).is_ok()
            {}
            drop(far.shutdown(Shutdown::Write));
        });
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            for near in listener.incoming().take_while(|_| !is_over.load(SeqCst)) {
                scope.spawn(|| carry(near.unwrap()));
            }
        });
        let outcome = command(&address);
        is_over.store(true, SeqCst);
        TcpStream::connect(&address).unwrap();
        outcome
    })
}
