//! The cheapest guest that a settlement can have under today's interface, to show what any better SDK could gain.
//!
//! It makes the same asks, with the same bytes. It has no heap, no futures and no checks, and traps on any refusal.

#![allow(unsafe_code, static_mut_refs, unsafe_op_in_unsafe_fn, reason = "a trial")]

use std::mem::MaybeUninit;

type Text = &'static [u8];

#[link(wasm_import_module = "crank")]
unsafe extern "C" {
    fn take(into: *mut u8);
    fn ask_into(question: *const u8, length: usize, answer: *mut u8, capacity: usize) -> usize;
}

const DONE: i32 = 0;
const WAITING: i32 = 1;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    None,
    Settling,
    Holding,
    Asking,
    Ending,
}

struct Task {
    stage: Stage,
    hold: u8,
    numbers: [i64; 2],
    names: [u8; 96],
}

static mut TASK: Task = Task { stage: Stage::None, hold: 0, numbers: [0; 2], names: [0; 96] };

#[derive(Clone, Copy)]
struct At(*mut u8);

impl At {
    #[inline(always)]
    unsafe fn skip(&mut self, count: usize) -> &mut Self {
        self.0 = self.0.add(count);
        self
    }
    #[inline(always)]
    unsafe fn take(&mut self, count: usize) -> Text {
        let all = std::slice::from_raw_parts(self.0, count);
        self.skip(count);
        all
    }
    #[inline(always)]
    unsafe fn byte(&mut self) -> u8 {
        self.take(1)[0]
    }
    #[inline(always)]
    unsafe fn field(&mut self) -> Text {
        let length = self.byte();
        self.take(length.into())
    }
    #[inline(always)]
    unsafe fn text(&mut self) -> Text {
        let length = self.byte() & 31;
        self.take(length.into())
    }
    #[inline(always)]
    unsafe fn number(&mut self) -> i64 {
        let first = self.byte();
        let size = match first & 31 {
            small @ ..24 => small.into(),
            code => self.take(1 << (code & 3)).iter().fold(0, |all, it| all << 8 | i64::from(*it)),
        };
        size ^ -i64::from(first >> 5)
    }
    #[inline(always)]
    unsafe fn put<const N: usize>(self, bytes: &[u8; N]) -> Self {
        self.0.cast::<[u8; N]>().write(*bytes);
        Self(self.0.add(N))
    }
    /// Names have at most sixteen bytes here, and both buffers have slack.
    #[inline(always)]
    unsafe fn name(self, name: &[u8]) -> Self {
        self.put(&*name.as_ptr().cast::<[u8; 16]>());
        Self(self.0.add(name.len()))
    }
    #[inline(always)]
    unsafe fn put_field(self, name: &[u8]) -> Self {
        self.put(&[name.len() as u8]).name(name)
    }
    #[inline(always)]
    unsafe fn put_text(self, name: &[u8]) -> Self {
        self.put(&[0x60 | name.len() as u8]).name(name)
    }
    #[inline(always)]
    unsafe fn put_number(self, number: i64) -> Self {
        let (major, size) = ((number >> 63) as u8 & 32, number ^ number >> 63);
        match size {
            ..24 => self.put(&[major | size as u8]),
            24..256 => self.put(&[major | 24, size as u8]),
            _ => self.put(&[major | 25]).put(&u16::try_from(size).unwrap().to_be_bytes()),
        }
    }
    #[inline(always)]
    unsafe fn measured(self, write: impl FnOnce(Self) -> Self) -> Self {
        let end = write(Self(self.0.add(1)));
        self.put(&[end.0.offset_from(self.0.add(1)) as u8]);
        end
    }
    /// Asks what lies between the two, and gives the first two bytes of the answer.
    #[inline(always)]
    unsafe fn ask(self, end: Self) -> [u8; 2] {
        ask_into(self.0, end.0.offset_from_unsigned(self.0), self.0, 64);
        self.0.cast::<[u8; 2]>().read()
    }
    #[inline(always)]
    unsafe fn locate(self, firm: Text) -> [u8; 2] {
        self.ask(self.put(b"\x17\x04firm").put_field(firm))
    }
    #[inline(always)]
    unsafe fn call(self, firm: Text, [location, kernel]: [u8; 2]) -> Self {
        self.put(b"\x06\x04firm").measured(
            #[inline(always)]
            |at| match (at.name(firm), location, kernel) {
                (at, 3, ..10) => at.put(b"@branch-").put(&[48 | kernel]),
                (at, 3, _) => at.put(b"@branch-").put(&[48 | (kernel / 10), 48 | (kernel % 10)]),
                (at, ..) => at,
            },
        )
    }
    #[inline(always)]
    unsafe fn leg(self, symbol: Text, [cash, shares]: [i64; 2]) -> Self {
        self.put(b"\xa3\x66symbol")
            .put_text(symbol)
            .put(b"\x64cash")
            .put_number(cash)
            .put(b"\x66shares")
            .put_number(shares)
    }
}

/// Runs the crank if it is one of a settlement's five.
#[inline(always)]
pub unsafe fn run(entry_length: usize) -> Option<i32> {
    let mut room = MaybeUninit::<[u8; 480]>::uninit();
    let mut entry = At(room.as_mut_ptr().cast());
    let out = At(entry.0.add(256));
    (entry_length <= 240).then(|| take(entry.0))?;
    (entry.byte() == 1).then_some(())?;
    (entry.field(), entry.field());
    while entry.byte() >= 0x80 {}
    let root = (entry.byte() == 1).then(|| At(entry.field().as_ptr().cast_mut()));
    if entry.byte() != 0 {
        let call = entry.byte();
        return Some(match TASK.stage {
            Stage::None => return None,
            Stage::Settling => return contract(out, root?, false),
            Stage::Asking => {
                TASK.stage = Stage::Ending;
                proceed(out, out.ask(out.put(&[24, 1, TASK.hold, 0])))
            }
            _ => proceed(out, out.ask(out.put(&[24, 2, call]))),
        });
    }
    if entry.byte() == 1 {
        entry.field();
    }
    entry.field();
    let (method, mut argument) = (entry.field(), *entry.skip(1));
    let is_first = match method {
        b"settle" => {
            let is_price_first = argument.skip(1).text().len() == 5;
            let first = argument.number();
            argument.text();
            let second = argument.number();
            TASK.numbers = if is_price_first { [second, first] } else { [first, second] };
            return contract(out, root?, true);
        }
        b"exchange" => true,
        b"decide" => false,
        _ => return None,
    };
    let symbol = argument.skip(if is_first { 13 } else { 8 }).text();
    let [cash, shares] = [argument.skip(5).number(), argument.skip(7).number()];
    if root.is_none() {
        out.ask(out.put(&[24, 3]));
    }
    TASK.stage = Stage::Ending;
    if is_first {
        (TASK.stage, TASK.numbers) = (Stage::Holding, [-cash, -shares]);
        At(TASK.names.as_mut_ptr()).put_field(symbol).put_field(argument.skip(7).text());
    }
    let end = out.put(&[24, 0, 2 * u8::from(is_first)]).measured(
        #[inline(always)]
        |at| {
            let at = at.put(&[4, 0, 0, 0]).put(&cash.to_le_bytes()).put(b"cash");
            at.put(&(7 + symbol.len()).to_le_bytes())
                .put(&shares.to_le_bytes())
                .put(b"shares/")
                .name(symbol)
        },
    );
    Some(proceed(out, out.ask(end)))
}

/// Goes on at a firm with an answer of its escrow.
unsafe fn proceed(out: At, progress: [u8; 2]) -> i32 {
    match progress {
        [0, _] => {
            out.ask(out.put(&[15, 1, 0xf6]));
            return DONE;
        }
        [1, hold] => {
            (TASK.stage, TASK.hold) = (Stage::Asking, hold);
            let mut names = At(TASK.names.as_mut_ptr());
            let (symbol, second) = (names.field(), names.field());
            let call = out.call(second, out.locate(second)).put(b"\x06decide");
            out.ask(
                call.measured(
                    #[inline(always)]
                    |at| at.leg(symbol, TASK.numbers),
                )
                .put(&[0]),
            );
        }
        [2, _] => {}
        _ => std::process::abort(),
    }
    WAITING
}

unsafe fn contract(out: At, mut root: At, begins: bool) -> Option<i32> {
    let [buyer, seller, symbol] = [root.skip(14).text(), root.skip(7).text(), root.skip(7).text()];
    (!begins || buyer != seller).then_some(())?;
    let [count, total, pending] =
        [root.skip(6).number(), root.skip(4).number(), root.skip(8).number()];
    let [qty, price] = TASK.numbers;
    let [count, total, pending] = if begins {
        [count, total, pending + qty]
    } else {
        [count + 1, total + qty, pending - qty]
    };
    let terms = |at: At| {
        at.put(b"\x65buyer")
            .put_text(buyer)
            .put(b"\x66seller")
            .put_text(seller)
            .put(b"\x66symbol")
            .put_text(symbol)
    };
    let places = begins.then(|| [out.locate(buyer), out.locate(seller)]);
    out.ask(out.put(&[0]).measured(
        #[inline(always)]
        |at| {
            let at = terms(at.put(b"\xa4\x65terms\xa3")).put(b"\x65count").put_number(count);
            at.put(b"\x63qty").put_number(total).put(b"\x67pending").put_number(pending)
        },
    ));
    let Some([of_buyer, of_seller]) = places else {
        let event =
            out.put(b"\x1d\x04firm\x02").put_field(buyer).put_field(seller).put(b"\x07settled");
        out.ask(event.measured(
            #[inline(always)]
            |at| {
                terms(at.put(&[0xa5]))
                    .put(b"\x63qty")
                    .put_number(qty)
                    .put(b"\x65price")
                    .put_number(price)
            },
        ));
        out.ask(out.put(b"\x0f\x10\xa1\x66status\x67settled"));
        return Some(DONE);
    };
    let (first, place, second, sign) = match of_buyer[0] <= of_seller[0] {
        true => (buyer, of_buyer, seller, 1),
        false => (seller, of_seller, buyer, -1),
    };
    out.ask(out.put(&[32]));
    let shares = qty.wrapping_mul(sign);
    let call = out.call(first, place).put(b"\x08exchange").measured(
        #[inline(always)]
        |at| {
            at.put(b"\xa2\x63leg")
                .leg(symbol, [-shares.wrapping_mul(price), shares])
                .put(b"\x66second")
                .put_text(second)
        },
    );
    out.ask(call.put(&[0]));
    TASK.stage = Stage::Settling;
    Some(WAITING)
}
