//! An NBD client that queues all it can and then closes its socket, as one that is killed does.
//!
//! It isn't a `Session`, whose listener keeps the socket open and which can only shut it down. Unlike that,
//! a close leaves the kernel to send what is left, with the news of the close behind it.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use fastrand::Rng;

use super::urls::Url;
use super::{Recorder, link, sleep_ms};
use crate::front::nbd;
use crate::history::{
    Admission, Attach, Detach, Ending, Event, Front, Id, Key, Micros, Op, Reply, Request, SECOND, Span,
};

pub struct Deserter<'a> {
    recorder: &'a Recorder,
    session: Id,
    stream: TcpStream,
    /// A command that another thread is starting has a copy of every socket for a moment, which puts off
    /// their closing. This pair is older than `stream`, so one end hears when the last copy has gone.
    tell_tale: (UnixStream, UnixStream),
    /// Whether it empties its socket of replies. If any are left there, the close is a reset.
    attentive: bool,
    /// For how long it waits for a node that has stopped reading.
    patience: Micros,
}

impl<'a> Deserter<'a> {
    pub fn open(recorder: &'a Recorder, url: &Url, rng: &mut Rng) -> Option<Self> {
        let journal = &recorder.journal;
        let tell_tale = UnixStream::pair().expect("there are descriptors to spare");
        let (session, start) = (journal.new_id(), journal.now());
        let stream = link::connect(&url.node, &url.export, rng);
        journal.log(Event::Attach(Attach {
            session,
            target: url.target,
            node: url.node.name.clone(),
            front: Front::Nbd,
            key: Key::Url(url.id),
            span: journal.since(start),
            admission: stream.as_ref().map_or_else(Admission::clone, |_| Admission::Granted),
        }));
        let stream = stream.ok()?;
        stream.set_nonblocking(true).expect("any socket can be");
        let patience = 1000 * if rng.u32(0..5) > 0 { rng.u64(5..100) } else { rng.u64(100..1500) };
        Some(Deserter { recorder, session, stream, tell_tale, attentive: rng.u32(0..3) > 0, patience })
    }

    /// Reads `sector` now and then until that has to wait, or for a few seconds. Says which it was.
    /// It heeds no answer, so none is recorded.
    pub fn await_stall(&self, sector: u32, rng: &mut Rng) -> bool {
        let journal = &self.recorder.journal;
        let until = journal.now() + rng.u64(0..4 * SECOND);
        while journal.now() < until && !self.recorder.stopping() {
            let read = nbd::request(journal.new_id(), Op::read(sector, 1), self.recorder.pattern);
            if self.send(&read).is_err() {
                break;
            }
            let is_silent =
                || self.stream.peek(&mut [0]).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
            let is_stalled = (0..5).all(|_| {
                sleep_ms(10);
                is_silent()
            });
            if is_stalled {
                return true;
            }
            let _ = io::copy(&mut &self.stream, &mut io::sink());
        }
        false
    }

    /// Returns the requests that were sent, the last perhaps only in part. All are recorded as unanswered.
    pub fn desert(self, queue: &[Op]) -> Vec<Op> {
        let (journal, session) = (&self.recorder.journal, self.session);
        let mut sent = Vec::new();
        let outcome = queue.iter().try_for_each(|&op| {
            let id = journal.new_id();
            sent.push((id, op, journal.now()));
            self.send(&nbd::request(id, op, self.recorder.pattern))
        });
        let hung_up = outcome.and_then(|()| self.discard_replies());
        let hung_up = hung_up.is_err_and(|error| error.kind() != io::ErrorKind::TimedOut);
        let (mut ear, voice) = self.tell_tale;
        drop(self.stream);
        drop(voice);
        ear.read_to_end(&mut Vec::new()).expect("nothing is ever sent on it");

        let (at, ending) = (journal.now(), if hung_up { Ending::ByServer } else { Ending::Deserted });
        journal.log(Event::Detach(Detach { session, at, ending }));
        for &(id, op, start) in &sent {
            let (span, reply) = (Span { start, end: at }, Reply::Unanswered);
            journal.log(Event::Request(Request { id, session, op, span, reply }));
        }
        sent.into_iter().map(|(_, op, _)| op).collect()
    }

    fn send(&self, mut bytes: &[u8]) -> io::Result<()> {
        let journal = &self.recorder.journal;
        let mut moved = journal.now();
        while !bytes.is_empty() {
            self.discard_replies()?;
            match (&self.stream).write(bytes) {
                Ok(count) => (bytes, moved) = (&bytes[count..], journal.now()),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if journal.now() > moved + self.patience => return Err(io::ErrorKind::TimedOut.into()),
                Err(_) => sleep_ms(1),
            }
        }
        Ok(())
    }

    fn discard_replies(&self) -> io::Result<()> {
        if !self.attentive {
            return Ok(());
        }
        match io::copy(&mut &self.stream, &mut io::sink()) {
            Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error),
        }
    }
}
