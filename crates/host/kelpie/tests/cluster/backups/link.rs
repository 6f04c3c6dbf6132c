//! A way to a node's API on which a test acts between a command's steps.

use std::io::{Read, Write, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use crate::harness::*;

/// What becomes of a piece that a client sends.
pub enum Fate {
    Passed,
    /// With its connection.
    Lost,
    /// The client loses its connection, and the node gets the piece when the command has ended.
    Late,
}

/// Gives `command` an address that leads to `api`. `step` is called with the number of each piece that is sent there,
/// before that is passed on, and says whether the connection survives.
pub fn with_link<T>(api: &str, step: impl Fn(usize) -> bool + Sync, command: impl FnOnce(&str) -> T) -> T {
    let pieces = Mutex::new(0..);
    let fate =
        |_: &[u8]| if pieces.lock().unwrap().next().is_some_and(&step) { Fate::Passed } else { Fate::Lost };
    with_fates(api, fate, command)
}

/// It returns once the node has answered any late piece.
pub fn with_fates<T>(api: &str, fate: impl Fn(&[u8]) -> Fate + Sync, command: impl FnOnce(&str) -> T) -> T {
    let (address, is_over) = (fresh_address(), AtomicBool::new(false));
    let listener = TcpListener::bind(&address).unwrap();
    let carry = |near: TcpStream| {
        let (far, mut buffer) = (TcpStream::connect(api).unwrap(), vec![0; MIB]);
        [&near, &far].map(|end| end.set_nodelay(true)).into_iter().for_each(Result::unwrap);
        thread::scope(|scope| {
            let replies = scope.spawn(|| (copy(&mut &far, &mut &near), near.shutdown(Shutdown::Both)));
            while let Ok(length @ 1..) = (&near).read(&mut buffer) {
                match fate(&buffer[..length]) {
                    Fate::Passed if (&far).write_all(&buffer[..length]).is_ok() => {}
                    Fate::Passed | Fate::Lost => break,
                    Fate::Late => {
                        near.shutdown(Shutdown::Both).unwrap();
                        until("the command to end", || is_over.load(SeqCst), |&it| it);
                        (&far).write_all(&buffer[..length]).unwrap();
                        return drop(replies.join());
                    }
                }
            }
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
