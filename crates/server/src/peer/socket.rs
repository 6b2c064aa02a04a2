//! A connection between nodes, with or without TLS.
//!
//! It is an ordinary stream for as long as the two ends greet each other. After that any thread may
//! write to it without blocking or waking another, which `tokio-rustls` cannot do. So its halves drive
//! the TLS session themselves, and share it under a lock that is never held across a system call.

use std::io::{self, BufRead, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut, BytesMut};
use crank_trust::Holder;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio_rustls::TlsStream;

/// Encrypted at a go. What waits behind it stays in the sender's queue, whose bound then still holds.
const SEAL_BYTES_MAX: usize = 256 << 10;
const READ_BYTES: usize = 64 << 10;

type Session = Arc<Mutex<rustls::Connection>>;

/// A connection whose ends have yet to greet each other. Flush it after writing.
pub enum Socket {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

/// The half that reads.
pub struct Reading {
    tcp: OwnedReadHalf,
    /// With the bytes that were read and are not yet decrypted.
    tls: Option<(Session, BytesMut)>,
}

/// The half that writes.
pub struct Writing {
    tcp: OwnedWriteHalf,
    /// With the bytes that were encrypted and are not yet written.
    tls: Option<(Session, Mutex<BytesMut>)>,
}

impl Socket {
    /// What the other end has shown, which the handshake has checked.
    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        let Self::Tls(stream) = self else { return None };
        stream.get_ref().1.peer_certificates()?.first()
    }

    /// Whether the other end has the authority's key.
    pub fn is_issuers(&self) -> bool {
        self.is_held_by(Holder::Issuer)
    }

    /// Whether the other end was certified for this cluster, or could certify itself.
    pub fn is_of(&self, cluster: u64) -> bool {
        self.is_held_by(Holder::Member(cluster)) || self.is_issuers()
    }

    /// Whether the other end's certificate names this holder.
    pub fn is_held_by(&self, holder: Holder) -> bool {
        self.certificate().is_some_and(|shown| holder.is_named_in(shown))
    }

    pub fn into_split(self) -> (Reading, Writing) {
        fn parts(
            (tcp, session): (TcpStream, impl Into<rustls::Connection>),
        ) -> (TcpStream, Option<Session>) {
            let mut session = session.into();
            session.set_buffer_limit(None);
            (tcp, Some(Arc::new(Mutex::new(session))))
        }
        let (tcp, session) = match self {
            Self::Plain(tcp) => (tcp, None),
            Self::Tls(stream) => match *stream {
                TlsStream::Client(stream) => parts(stream.into_inner()),
                TlsStream::Server(stream) => parts(stream.into_inner()),
            },
        };
        let (reading, writing) = tcp.into_split();
        (
            Reading { tcp: reading, tls: session.clone().map(|it| (it, BytesMut::new())) },
            Writing { tcp: writing, tls: session.map(|it| (it, Mutex::default())) },
        )
    }
}

impl Reading {
    /// Appends what has come, and says how much. Nothing means that the other end has closed.
    pub async fn read_buf(&mut self, input: &mut BytesMut) -> io::Result<usize> {
        let Some((session, sealed)) = &mut self.tls else { return self.tcp.read_buf(input).await };
        let before = input.len();
        loop {
            // Before reading, since frames may have come on the heels of the greeting.
            open(&mut session.lock(), sealed, input)?;
            if input.len() > before {
                return Ok(input.len() - before);
            }
            sealed.reserve(READ_BYTES);
            if self.tcp.read_buf(sealed).await? == 0 {
                return Ok(0);
            }
        }
    }
}

/// Decrypts all of `sealed`. The session keeps a record that is incomplete.
fn open(
    session: &mut rustls::Connection,
    sealed: &mut BytesMut,
    plain: &mut BytesMut,
) -> io::Result<()> {
    loop {
        let mut reader = session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let length = chunk.len();
            plain.extend_from_slice(chunk);
            reader.consume(length);
        }
        if sealed.is_empty() {
            return Ok(());
        }
        if session.read_tls(&mut sealed.reader())? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        session.process_new_packets().map_err(io::Error::other)?;
    }
}

impl Writing {
    /// Takes from `plain` what the socket has room for. Whether all has gone, of this and of what it
    /// took before: if not, call again once it is [`writable`](Self::writable).
    pub fn try_send(&self, plain: &mut BytesMut) -> io::Result<bool> {
        let Some((session, sealed)) = &self.tls else { return self.try_write(plain) };
        let mut sealed = sealed.lock();
        while self.try_write(&mut sealed)? {
            if plain.is_empty() {
                return Ok(true);
            }
            let (mut session, length) = (session.lock(), plain.len().min(SEAL_BYTES_MAX));
            session.writer().write_all(&plain[..length])?;
            plain.advance(length);
            while session.wants_write() {
                session.write_tls(&mut (&mut *sealed).writer())?;
            }
        }
        Ok(false)
    }

    pub async fn writable(&self) -> io::Result<()> {
        self.tcp.writable().await
    }

    fn try_write(&self, bytes: &mut BytesMut) -> io::Result<bool> {
        if !bytes.is_empty() {
            match self.tcp.try_write(bytes) {
                Ok(written) => bytes.advance(written),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        Ok(bytes.is_empty())
    }
}

/// Calls the same method on whichever stream it is.
macro_rules! either {
    ($socket:expr, $method:ident($($argument:expr),*)) => {
        match $socket.get_mut() {
            Socket::Plain(stream) => Pin::new(stream).$method($($argument),*),
            Socket::Tls(stream) => Pin::new(stream).$method($($argument),*),
        }
    };
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        either!(self, poll_read(context, buffer))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        either!(self, poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        either!(self, poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        either!(self, poll_shutdown(context))
    }
}
