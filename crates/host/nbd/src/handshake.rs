//! Fixed newstyle negotiation. It never reads ahead, so no plain text can slip into a TLS session.

use std::cell::Cell;
use std::time::Duration;

use bytes::{Buf, BufMut};
use kelpie_nbd_wire::handshake::option::{EXPORT_NAME, SET_META_CONTEXT};
use kelpie_nbd_wire::handshake::{
    FIXED_NEWSTYLE, GREETING, INFO_BLOCK_SIZE, INFO_EXPORT, NO_ZEROES, OPTION_MAGIC, REPLY_MAGIC, Reply,
};
use kelpie_node_api::{
    BLOCK_SIZE, Error, Exports, REQUEST_SIZE_MAX, Refusal, ReservedExport, SECTOR_SIZE, Volume, VolumeInfo,
    is_for_socket, is_url,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use crate::Hangup;
use crate::block_status::{
    ALLOCATION_CONTEXT, ALLOCATION_CONTEXT_ID, BITMAP_CONTEXT_ID, BITMAP_CONTEXT_PREFIX, Contexts,
};
use crate::lookups::{Lookups, abandonment};
use crate::option::{ClientOption, ContextQueries};
use crate::request::Agreement;
use crate::socket::Socket;

const FLAGS: u16 = FIXED_NEWSTYLE | NO_ZEROES;
/// What follows the answer to `EXPORT_NAME`, unless the client can do without.
const PADDING_SIZE: usize = 124;
const OPTION_SIZE_MAX: usize = 16 << 10;

/// How long a client may yet keep the handshake waiting. The server's own delays don't count.
#[derive(Default)]
pub struct Patience(Duration);

impl Patience {
    pub async fn spend<T, E: Into<Hangup>>(
        &mut self,
        on: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Hangup> {
        let start = Instant::now();
        let result = timeout(self.0, on).await.map_err(|_| Hangup::TooSlow)?;
        self.0 = self.0.saturating_sub(start.elapsed());
        result.map_err(Into::into)
    }

    async fn send(&mut self, stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> Result<(), Hangup> {
        self.spend(stream.write_all(bytes)).await?;
        self.spend(stream.flush()).await
    }
}

/// The reply that lets the client begin, still unsent. By default there is none.
#[derive(Default)]
pub struct LastReply(Vec<u8>, Patience);

impl LastReply {
    pub async fn send(mut self, stream: &mut (impl AsyncWrite + Unpin)) -> Result<(), Hangup> {
        if self.0.is_empty() { Ok(()) } else { self.1.send(stream, &self.0).await }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encryption {
    Unavailable,
    Optional,
    Required,
    Active,
}

pub enum Outcome<V> {
    Open { volume: V, export: String, agreement: Agreement, last_reply: LastReply },
    StartTls,
    Aborted,
}

/// The one reservation that a VM's own socket serves.
pub struct SoleExport<'a> {
    pub disk: &'a str,
    pub export: &'a str,
    /// The client has had another reservation there, so it must show that it was given this one.
    pub needs_secret: bool,
    pub was_opened: Cell<bool>,
}

/// Which exports a client may reach.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    /// Any whose secret name it knows.
    Any,
    Sole(&'a SoleExport<'a>),
}

/// The metadata contexts that were selected. They count only if this export is the one that is opened.
struct Selection {
    export: String,
    allocation: bool,
    /// The snapshot to compare with.
    bitmap: Option<String>,
}

pub struct Handshake<'a, E> {
    pub patience: Patience,
    exports: &'a E,
    scope: Scope<'a>,
    lookups: &'a Lookups,
    socket: Socket,
    /// The client has shown a pre-shared key.
    has_key: bool,
    no_zeroes: bool,
    structured: bool,
    selection: Option<Selection>,
    /// The option being answered, and the replies to it so far.
    code: u32,
    replies: Vec<u8>,
}

impl<'a, E: Exports> Handshake<'a, E> {
    pub fn new(
        exports: &'a E,
        scope: Scope<'a>,
        lookups: &'a Lookups,
        socket: Socket,
        patience: Duration,
    ) -> Self {
        let patience = Patience(patience);
        let replies = Vec::new();
        Self {
            patience,
            exports,
            scope,
            lookups,
            socket,
            has_key: false,
            no_zeroes: false,
            structured: false,
            selection: None,
            code: 0,
            replies,
        }
    }

    pub async fn greet(&mut self, stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> Result<(), Hangup> {
        self.patience.spend(stream.write_all(&[&GREETING[..], &FLAGS.to_be_bytes()].concat())).await?;
        let flags = self.patience.spend(stream.read_u32()).await?;
        self.no_zeroes = flags & u32::from(NO_ZEROES) != 0;
        if flags & !u32::from(FLAGS) == 0 { Ok(()) } else { Err(Hangup::Protocol("unknown client flags")) }
    }

    /// Starts afresh each time, since nothing said before STARTTLS can be trusted after it.
    pub async fn negotiate(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        encryption: Encryption,
    ) -> Result<Outcome<E::Volume>, Hangup> {
        (self.structured, self.selection) = (false, None);
        self.has_key = encryption == Encryption::Active;
        loop {
            let data = self.receive(stream).await?;
            let option = ClientOption::parse(self.code, &data);
            let socket = self.socket;
            let mut outcome = tokio::select! {
                biased;
                outcome = self.answer(option, encryption) => outcome?,
                () = abandonment(socket) => return Err(Hangup::Left),
            };
            if let Some(Outcome::Open { last_reply, .. }) = &mut outcome {
                *last_reply =
                    LastReply(std::mem::take(&mut self.replies), std::mem::take(&mut self.patience));
            } else {
                self.send(stream).await?;
            }
            if let Some(outcome) = outcome {
                return Ok(outcome);
            }
        }
    }

    async fn receive(
        &mut self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> Result<Vec<u8>, Hangup> {
        let mut header = [0; 16];
        self.patience.spend(stream.read_exact(&mut header)).await?;
        let mut header = &header[..];
        if header.get_u64() != OPTION_MAGIC {
            return Err(Hangup::Protocol("bad option magic"));
        }
        self.code = header.get_u32();
        let length = header.get_u32() as usize;
        if length > OPTION_SIZE_MAX {
            if self.code != EXPORT_NAME {
                self.reply(Reply::TooBig, b"the option is too long");
                self.send(stream).await?;
            }
            return Err(Hangup::Protocol("an option is too long"));
        }
        let mut data = vec![0; length];
        self.patience.spend(stream.read_exact(&mut data)).await?;
        Ok(data)
    }

    async fn send(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> Result<(), Hangup> {
        self.patience.send(stream, &std::mem::take(&mut self.replies)).await
    }

    async fn answer(
        &mut self,
        option: ClientOption<'_>,
        encryption: Encryption,
    ) -> Result<Option<Outcome<E::Volume>>, Hangup> {
        if self.code == SET_META_CONTEXT {
            // It replaces the selection even if it fails.
            self.selection = None;
        }
        match option {
            ClientOption::Abort => {
                self.reply(Reply::Ack, &[]);
                return Ok(Some(Outcome::Aborted));
            }
            ClientOption::StartTls => match encryption {
                Encryption::Unavailable => {
                    self.reply(Reply::Policy, b"this node was started without --nbd-tls-psk")
                }
                Encryption::Active => self.reply(Reply::Invalid, b"TLS is already on"),
                Encryption::Optional | Encryption::Required => {
                    self.reply(Reply::Ack, &[]);
                    return Ok(Some(Outcome::StartTls));
                }
            },
            // NBD_OPT_EXPORT_NAME has no way to say no but to hang up.
            _ if encryption == Encryption::Required && self.code == EXPORT_NAME => return Err(Hangup::NoTls),
            _ if encryption == Encryption::Required => {
                self.reply(Reply::TlsRequired, b"this node requires TLS with a pre-shared key");
            }
            ClientOption::Malformed if self.code == EXPORT_NAME => {
                return Err(Hangup::Protocol("bad export name"));
            }
            ClientOption::Malformed => self.reply(Reply::Invalid, b"the option is malformed"),
            ClientOption::Unsupported => self.reply(Reply::Unsupported, &[]),
            ClientOption::List => self.list(),
            ClientOption::StructuredReply => {
                self.structured = true;
                self.reply(Reply::Ack, &[]);
            }
            ClientOption::MetaContext(queries) => self.meta_context(queries).await,
            ClientOption::Info(name) => {
                let found = self.look_up(async || self.exports.describe(self.resolve(name)?).await);
                match found.await {
                    Ok(info) => self.describe(info),
                    Err(error) => self.refuse(&error),
                }
            }
            ClientOption::Go(name) => match self.open(name).await {
                Ok((info, opened)) => {
                    self.describe(info);
                    return Ok(Some(opened));
                }
                Err(error) => self.refuse(&error),
            },
            ClientOption::ExportName(name) => {
                let (info, opened) = self.open(name).await.map_err(Hangup::Refused)?;
                self.replies = self.size_and_flags(info);
                self.replies.put_bytes(0, if self.no_zeroes { 0 } else { PADDING_SIZE });
                return Ok(Some(opened));
            }
        }
        Ok(None)
    }

    /// The export that a client means. At a VM's own socket, it needn't know the secret name.
    fn resolve<'n>(&self, name: &'n str) -> Result<&'n str, Error>
    where
        'a: 'n,
    {
        match self.scope {
            // Whoever has attached a snapshot there has been told its name, and may since have lost the right to it.
            Scope::Any if is_for_socket(name) => {
                let why = "that export opens only at its own path; for a tool, use `kelpie disk url` of a snapshot, and \
                    for a VM at this address, attach its disk with no socket"
                    .into();
                Err(Refusal::BadSocket { why }.into())
            }
            Scope::Any if is_url(name) && !self.has_key && !self.socket.may_use_urls() => {
                let why = "every user of this host can read a tool's URL, so over plain TCP only root and the node's \
                    own user may use one here; give the same export at a Unix socket of --nbd, or use --nbd-tls-psk"
                    .into();
                Err(Refusal::BadSocket { why }.into())
            }
            Scope::Any => Ok(name),
            Scope::Sole(sole) if name == sole.export => Ok(sole.export),
            Scope::Sole(sole)
                if ReservedExport::parse(sole.export).is_some_and(|it| it.name_at_socket() == name) =>
            {
                Ok(sole.export)
            }
            Scope::Sole(sole) if sole.needs_secret => Err(Refusal::ExportEnded.into()),
            Scope::Sole(sole) if ["", sole.disk].contains(&name) => Ok(sole.export),
            Scope::Sole(_) => Err(Refusal::NoSuchDisk.into()),
        }
    }

    /// A VM's own socket has a bound of its own, so its clients never queue behind strangers.
    async fn look_up<T>(&self, lookup: impl AsyncFnOnce() -> Result<T, Error>) -> Result<T, Error> {
        match self.scope {
            Scope::Sole(_) => Box::pin(lookup()).await,
            Scope::Any => self.lookups.run(lookup).await,
        }
    }

    async fn open(&self, name: &str) -> Result<(VolumeInfo, Outcome<E::Volume>), Error> {
        let export = self.resolve(name)?;
        let selection = self.selection.as_ref().filter(|it| it.export == name);
        let bitmap = selection.and_then(|it| it.bitmap.as_deref());
        let open = async || {
            let volume = self.exports.open(export).await?;
            if bitmap.is_some() {
                volume.compare_with(bitmap).await?;
            }
            Ok(volume)
        };
        let volume = self.look_up(open).await?;
        if let Scope::Sole(sole) = self.scope {
            sole.was_opened.set(true);
        }
        let contexts =
            Contexts { allocation: selection.is_some_and(|it| it.allocation), bitmap: bitmap.is_some() };
        let agreement = Agreement { structured: self.structured, contexts, relay_size: None };
        Ok((
            volume.info(),
            Outcome::Open { volume, export: export.to_owned(), agreement, last_reply: LastReply::default() },
        ))
    }

    /// Every export's name is a secret, so only a VM's own socket has anything to list.
    fn list(&mut self) {
        if let Scope::Sole(SoleExport { disk, .. }) = self.scope {
            self.reply(Reply::Server, &[&(disk.len() as u32).to_be_bytes(), disk.as_bytes()].concat());
        }
        self.reply(Reply::Ack, &[]);
    }

    async fn meta_context(&mut self, queries: ContextQueries<'_>) {
        if queries.set && !self.structured {
            return self.reply(Reply::Invalid, b"ask for structured replies first");
        }
        let mut bitmaps = match self.find_bitmaps(&queries).await {
            Ok(bitmaps) => bitmaps,
            Err(error) => return self.refuse(&error),
        };
        let allocation = queries.has_allocation();
        if queries.set {
            // A volume is compared with one snapshot at a time. The reply tells the client which it has got.
            bitmaps.truncate(1);
            let bitmap = bitmaps.first().cloned();
            self.selection = Some(Selection { export: queries.export.to_owned(), allocation, bitmap });
        }
        let allocation = allocation.then(|| (ALLOCATION_CONTEXT_ID, ALLOCATION_CONTEXT.to_owned()));
        let bitmaps =
            bitmaps.iter().map(|name| (BITMAP_CONTEXT_ID, format!("{BITMAP_CONTEXT_PREFIX}{name}")));
        for (id, name) in allocation.into_iter().chain(bitmaps) {
            let id = if queries.set { id } else { 0 };
            self.reply(Reply::MetaContext, &[&id.to_be_bytes(), name.as_bytes()].concat());
        }
        self.reply(Reply::Ack, &[]);
    }

    /// The snapshots that the queries match. A VM has none, and never waits for the cluster here.
    async fn find_bitmaps(&self, queries: &ContextQueries<'_>) -> Result<Vec<String>, Error> {
        let (named, wants_all) = (queries.bitmaps(), queries.has_all_bitmaps());
        let is_tool = matches!(self.scope, Scope::Any) && is_url(queries.export);
        if !is_tool || (named.is_empty() && !wants_all) {
            return Ok(Vec::new());
        }
        let mut found = self
            .look_up(async || self.exports.comparable_snapshots(self.resolve(queries.export)?).await)
            .await?;
        found.retain(|name| wants_all || named.contains(name.as_str()));
        Ok(found)
    }

    fn describe(&mut self, info: VolumeInfo) {
        self.reply(Reply::Info, &[&INFO_EXPORT.to_be_bytes()[..], &self.size_and_flags(info)].concat());
        let sizes = [SECTOR_SIZE as u32, BLOCK_SIZE as u32, REQUEST_SIZE_MAX as u32].map(u32::to_be_bytes);
        self.reply(Reply::Info, &[&INFO_BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()].concat());
        self.reply(Reply::Ack, &[]);
    }

    fn size_and_flags(&self, info: VolumeInfo) -> Vec<u8> {
        use kelpie_nbd_wire::handshake::ability::*;

        let access = if info.read_only { READ_ONLY } else { FUA | TRIM | WRITE_ZEROES | FAST_ZERO };
        let replies = if self.structured { DONT_FRAGMENT } else { 0 };
        let sharing = if info.read_only && matches!(self.scope, Scope::Any) { MULTI_CONN } else { 0 };
        let flags = HAS_FLAGS | FLUSH | CACHE | sharing | access | replies;
        [&info.size.to_be_bytes()[..], &flags.to_be_bytes()].concat()
    }

    fn refuse(&mut self, error: &Error) {
        let reply = match error {
            Error::Refused(
                Refusal::NoSuchDisk
                | Refusal::NoSuchSnapshot
                | Refusal::BadName { .. }
                | Refusal::ExportEnded
                | Refusal::UrlEnded
                | Refusal::BareName,
            ) => Reply::UnknownExport,
            _ => Reply::Policy,
        };
        let advice = match error {
            Error::Refused(Refusal::InUse { .. }) => {
                ". A disk takes one connection at a time, so for more speed use a deeper queue, or read a snapshot"
            }
            _ => "",
        };
        self.reply(reply, format!("{error}{advice}").as_bytes());
    }

    fn reply(&mut self, reply: Reply, data: &[u8]) {
        self.replies.put_u64(REPLY_MAGIC);
        self.replies.put_u32(self.code);
        self.replies.put_u32(reply as u32);
        self.replies.put_u32(data.len() as u32);
        self.replies.put_slice(data);
    }
}
