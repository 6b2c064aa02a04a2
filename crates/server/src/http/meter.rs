//! Charges a stranger for the memory that its bytes can come to take, before they are parsed.
//!
//! TLS and HTTP are libraries, which do not say what they hold. So a meter stands in front of each, and
//! charges the most that they could. Over HTTP/2 that is far more than was sent: one byte of a head or of
//! trailers can name a whole field. Nothing is given back until the connection shows a token or ends.
//!
//! A stranger is also read in small pieces, and other tasks run between them. So it takes no long turn on
//! its thread, and a real client's first request is judged before much more is charged to it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::porch::{Bill, Credit};

const PIECE_BYTES: usize = 2 << 10;
/// What a parser sets aside once it is first given anything.
const PARSER_BYTES: usize = 32 << 10;
/// A buffer that doubles can be half empty.
const BUFFER_WEIGHT: usize = 2;
/// Neither TLS nor HTTP/1.1 buffers more than this, however much passes through.
const BUFFERED_BYTES_MAX: usize = 256 << 10;
/// A field's place in a table of headers takes 72 bytes, and that table doubles too.
const FIELD_WEIGHT: usize = 160;
/// A frame's place in a queue.
const FRAME_BYTES: usize = 512;
/// A request's stream and task, and the head of its answer.
const REQUEST_BYTES: usize = 8 << 10;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADERS: u8 = 1;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;

/// A connection that is charged for as long as it has a seat on the porch.
///
/// One that has spent its credit is not read, and wakes nobody. Whoever drops its seat must poll it again.
pub struct Metered<Stream> {
    stream: Stream,
    /// None once the seat was given up.
    bill: Option<Bill>,
    tariff: Tariff,
    has_had_turn: bool,
}

/// Follows what passes, far enough to say what it can cost.
#[derive(Default)]
struct Tariff {
    position: Position,
    buffered_bytes: usize,
}

#[derive(Default)]
enum Position {
    #[default]
    Start,
    /// So many bytes have come, and all were those with which HTTP/2 begins.
    Preface(usize),
    /// It is not HTTP/2.
    Plain,
    /// So many bytes of a frame's header have come.
    Header([u8; 9], usize),
    Payload {
        left_bytes: usize,
        weight: usize,
    },
}

impl<Stream> Metered<Stream> {
    pub fn new(stream: Stream, bill: Bill) -> Self {
        Self { stream, bill: Some(bill), tariff: Tariff::default(), has_had_turn: false }
    }

    fn charge_written(&mut self, bytes: usize) -> usize {
        if let Some(bill) = &self.bill {
            bill.charge(self.tariff.buffer(bytes));
        }
        bytes
    }
}

impl Tariff {
    fn read(&mut self, mut bytes: &[u8]) -> usize {
        let mut cost = 0;
        while let Some(&byte) = bytes.first() {
            let (taken, more, next) = match self.position {
                Position::Start => (0, PARSER_BYTES, Position::Preface(0)),
                Position::Preface(at) if byte != PREFACE[at] => (0, 0, Position::Plain),
                Position::Preface(at) if at + 1 < PREFACE.len() => {
                    (1, 0, Position::Preface(at + 1))
                }
                Position::Preface(_) => (1, 0, Position::Header([0; 9], 0)),
                Position::Plain => (bytes.len(), self.buffer(bytes.len()), Position::Plain),
                Position::Header(mut header, at) if at + 1 < header.len() => {
                    header[at] = byte;
                    (1, 0, Position::Header(header, at + 1))
                }
                Position::Header([high, middle, low, kind, ..], _) => {
                    let left_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                    let (more, weight) = match kind {
                        HEADERS | PUSH_PROMISE => (REQUEST_BYTES, FIELD_WEIGHT),
                        CONTINUATION => (FRAME_BYTES, FIELD_WEIGHT),
                        _ => (FRAME_BYTES, BUFFER_WEIGHT),
                    };
                    (1, more, Position::Payload { left_bytes, weight })
                }
                Position::Payload { left_bytes: 0, .. } => (0, 0, Position::Header([0; 9], 0)),
                Position::Payload { left_bytes, weight } => {
                    let taken = left_bytes.min(bytes.len());
                    let next = Position::Payload { left_bytes: left_bytes - taken, weight };
                    (taken, taken * weight, next)
                }
            };
            (bytes, cost, self.position) = (&bytes[taken..], cost + more, next);
        }
        cost
    }

    fn buffer(&mut self, bytes: usize) -> usize {
        let more = bytes.min(BUFFERED_BYTES_MAX - self.buffered_bytes);
        self.buffered_bytes += more;
        more * BUFFER_WEIGHT
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Metered<Stream> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, bill: metering, tariff, has_had_turn } = self.get_mut();
        let Some(bill) = metering else { return Pin::new(stream).poll_read(context, buffer) };
        match (bill.credit(), std::mem::take(has_had_turn)) {
            (Credit::Unlimited, _) => {
                *metering = None;
                Pin::new(stream).poll_read(context, buffer)
            }
            (Credit::Spent, _) => Poll::Pending,
            (Credit::Soon, _) | (Credit::Open, true) => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
            (Credit::Open, false) => {
                let room = PIECE_BYTES.min(buffer.remaining());
                let mut piece = ReadBuf::new(buffer.initialize_unfilled_to(room));
                ready!(Pin::new(stream).poll_read(context, &mut piece))?;
                let bytes = piece.filled().len();
                bill.charge(tariff.read(piece.filled()));
                buffer.advance(bytes);
                *has_had_turn = true;
                Poll::Ready(Ok(()))
            }
        }
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Metered<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        written.map_ok(|bytes| self.charge_written(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        written.map_ok(|bytes| self.charge_written(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::porch::Porch;

    #[test]
    fn fields_cost_the_same_however_their_frames_are_cut() {
        let frame = |kind, length| {
            [&[0, 0, length, kind, 0, 0, 0, 0, 1][..], &vec![1; length.into()]].concat()
        };
        let bytes =
            [PREFACE, &frame(4, 0), &frame(HEADERS, 200), &frame(CONTINUATION, 9), &frame(0, 50)]
                .concat();
        let frames = PARSER_BYTES + REQUEST_BYTES + 3 * FRAME_BYTES;
        for size in 1..=bytes.len() {
            let mut tariff = Tariff::default();
            let cost: usize = bytes.chunks(size).map(|piece| tariff.read(piece)).sum();
            assert_eq!(cost, frames + 209 * FIELD_WEIGHT + 50 * BUFFER_WEIGHT);
        }
    }

    #[test]
    fn a_stranger_is_read_a_piece_at_a_turn_and_a_client_at_once() {
        let (seat, mut buffer) = (Porch::new(1).enter(), vec![0; 1 << 16]);
        let mut stream = Metered::new(tokio::io::repeat(b'a'), seat.bill());
        let mut read = || stream.read(&mut buffer).now_or_never().map(Result::unwrap);
        assert_eq!([read(), read(), read()], [Some(PIECE_BYTES), None, Some(PIECE_BYTES)]);
        drop(seat);
        assert_eq!([read(), read()], [Some(1 << 16); 2]);
    }
}
