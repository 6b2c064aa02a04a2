//! The asks that change nothing, and the runs that may make no others: views and migrations.

use crank_abi::{Ask, Cause, EscrowAsk, Failure, LogLevel, Rows, Scene};
use crank_sandbox::Module;

use crate::actors::{Place, RowName, Span};
use crate::api::rules::{ASK_FUEL, RANGE_BYTES_MAX, ROW_KEY_BYTES_MAX};
use crate::collections::encoding::append;
use crate::crank::adapter;
use crate::crank::lens::Lens;
use crate::crank::parts::branches::{Branches, standing};
use crate::crank::parts::totals::Adder;
use crate::crank::txn::reads::Overlay;
use crate::guest::wire::write_entry;
use crate::guest::{Answers, Halt, NoActor, Returning, Viewed, check_size, run_guest};
use crate::parts::rows;
use crate::tasks::isolation::Isolation;
use crate::{CRANK_FUEL, Fault, NAME_BYTES_MAX, Time};

#[inline(always)]
fn check_map(map: &str) -> Result<(), Halt> {
    if rows::is_escrows(map) {
        return Err(Halt::violation("a map's name cannot begin with `/`"));
    }
    check_size("a map's name", map, NAME_BYTES_MAX)
}

#[inline(always)]
pub(crate) fn check_row(map: &str, key: &[u8]) -> Result<(), Halt> {
    check_map(map)?;
    check_size("a row's key", key, ROW_KEY_BYTES_MAX)
}

fn overlay_of<'a>(branches: Option<&'a Branches<'_>>) -> Option<&'a Overlay> {
    branches.map(|it| &it.overlay).filter(|it| !it.is_empty())
}

/// One actor's state, to read.
pub(crate) struct Reader<'a> {
    /// Nothing while a module describes itself or migrates a value.
    pub lens: Option<Lens<'a>>,
    pub logs: Option<&'a mut Vec<(LogLevel, String)>>,
    /// Only a view that a client reads has these, since a crank cannot wait for other kernels.
    pub branches: Option<&'a Branches<'a>>,
}

impl Reader<'_> {
    /// Answers an ask that has no effect, and refuses any other.
    pub fn read(
        &mut self,
        ask: Ask<'_>,
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        let overlay = overlay_of(self.branches);
        overlay.map_or(Ok(()), |it| it.check(&ask))?;
        match (ask, &self.lens) {
            (Ask::Get { map, key }, Some(lens)) => {
                lens.get_over(overlay, (map, key), answer, converted)
            }
            (Ask::Range { map, from, until, reverse, limit }, Some(lens)) => {
                // A byte longer than any key, since that is how a scan goes on after one.
                check_size("a range's bound", from, ROW_KEY_BYTES_MAX + 1)?;
                check_size("a range's bound", until.unwrap_or_default(), ROW_KEY_BYTES_MAX + 1)?;
                check_map(map)?;
                let span = Span { map, from, until, reverse, limit };
                let Rows { rows, more } = match overlay {
                    Some(overlay) => overlay.range(&lens.state.actors, lens.name, &span)?,
                    None => lens.state.actors.range(lens.name, &span)?,
                };
                // A page ends at the same size, whether its rows had to be converted or not.
                let (mut values, mut bytes) = (Vec::with_capacity(rows.len()), 0);
                while let Some((key, stored)) = rows.get(values.len())
                    && bytes < RANGE_BYTES_MAX
                {
                    let value = lens.show(Some(map), stored, converted)?;
                    bytes += key.len() + value.len();
                    values.push(value);
                }
                let more = more || values.len() < rows.len();
                let rows = rows.iter().zip(&values).map(|((key, _), value)| (*key, &**value));
                append(answer, &Rows { rows: rows.collect(), more });
                Ok(ASK_FUEL * values.len() as u64)
            }
            (Ask::Escrow(EscrowAsk::Total(asset)), Some(Lens { state, actor, .. })) => {
                let adder =
                    Adder { state, actor: *actor, branches: self.branches()?, overhead: converted };
                let (amount, fuel) = adder.total(asset)?;
                append(answer, &amount);
                Ok(fuel)
            }
            (Ask::Escrow(EscrowAsk::Standing), Some(lens)) => lens.tell_standing(answer),
            (Ask::Escrow(EscrowAsk::Totals(first)), Some(Lens { state, actor, .. })) => {
                let adder =
                    Adder { state, actor: *actor, branches: self.branches()?, overhead: converted };
                let (page, fuel) = adder.totals(first as usize)?;
                append(answer, &page);
                Ok(fuel)
            }
            (Ask::Log { level, text }, _) => {
                if let Some(logs) = &mut self.logs {
                    logs.push((level, text.to_owned()));
                }
                Ok(0)
            }
            (Ask::ReadTime, _) => Ok(0),
            (Ask::Fail(failure), _) => Err(Halt::of_guest(failure)),
            (_, Some(_)) => Err(Halt::violation(
                "a view may only read: to write, send or draw randomness, make it a method",
            )),
            (ask, None) => NoActor.answer(ask, &[], answer, converted),
        }
    }

    fn branches(&self) -> Result<&Branches<'_>, Halt> {
        let advice = "only a view that a client reads can add up an actor's branches";
        self.branches.ok_or_else(|| Halt::violation(advice))
    }

    /// Runs a guest that may only read and return.
    pub fn run(self, module: &Module, is_old: bool, entry: &[u8]) -> Result<Viewed, Fault> {
        let mut view = Returning::new(self);
        let ran = match is_old {
            true => adapter::run_view(module, entry, &mut view)?,
            false => run_guest(module, entry, None, &mut view)?,
        };
        Ok(view.finish(ran))
    }
}

impl Answers for Reader<'_> {
    fn counts_misses(&self) -> bool {
        self.lens.is_some()
    }

    fn answer(
        &mut self,
        ask: Ask<'_>,
        _: &[u8],
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        self.read(ask, answer, converted)
    }

    fn fuel(&self) -> u64 {
        self.branches.map_or(CRANK_FUEL, Branches::fuel)
    }
}

impl Lens<'_> {
    /// Answers an [`Ask::Get`].
    #[inline(always)]
    pub fn get(
        &self,
        row: (&str, &[u8]),
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        self.get_over(None, row, answer, converted)
    }

    #[inline(always)]
    fn get_over(
        &self,
        overlay: Option<&Overlay>,
        (map, key): (&str, &[u8]),
        answer: &mut Vec<u8>,
        converted: &mut u64,
    ) -> Result<u64, Halt> {
        check_row(map, key)?;
        let stored = self.state.actors.row(self.name, map, key)?;
        let stored =
            overlay.map_or(stored, |it| it.over(&Place::Row(RowName::new(map, key)), stored));
        let value = stored.map(|it| self.show(Some(map), it, converted)).transpose()?;
        append(answer, &value.as_deref().map(serde_bytes::Bytes::new));
        Ok(0)
    }

    /// Answers an [`EscrowAsk::Standing`].
    #[inline(never)]
    pub fn tell_standing(&self, answer: &mut Vec<u8>) -> Result<u64, Halt> {
        append(answer, &standing(rows::Rows::new(&self.state.actors, self.name), self.actor.id)?);
        Ok(0)
    }

    /// Writes what a guest is told as its run starts. That fails if the root value cannot be converted.
    #[inline]
    pub fn write_entry(
        &self,
        entry: &mut Vec<u8>,
        cause: &Cause<'_>,
        isolation: Isolation,
        (Time(now_ms), overlay): (Time, Option<&Overlay>),
        fuel: &mut u64,
    ) -> Result<Result<(), Failure>, Fault> {
        let stored = self.state.actors.root(self.name)?.filter(|_| !isolation.is_outlived());
        let stored = overlay.map_or(stored, |it| it.over(&Place::Root, stored));
        let root = match stored.map(|stored| self.show(None, stored, fuel)).transpose() {
            Ok(root) => root,
            Err(halt) => return halt.into_failure().map(Err),
        };
        let scene = Scene { actor: self.actor, now_ms, root: root.as_deref() };
        write_entry(entry, scene, cause, isolation.is_overtaken());
        Ok(Ok(()))
    }

    /// Runs a view.
    pub fn view(
        self,
        entry: &mut Vec<u8>,
        cause: Cause<'_>,
        logs: Option<&mut Vec<(LogLevel, String)>>,
        branches: Option<&Branches<'_>>,
    ) -> Result<Viewed, Fault> {
        let mut fuel = 0;
        if let Err(failure) = self.write_entry(
            entry,
            &cause,
            Isolation::Unwatched,
            (self.state.time_for(self.name), overlay_of(branches)),
            &mut fuel,
        )? {
            return Ok((fuel, Err(failure)));
        }
        let (spent, result) = Reader { lens: Some(self), logs, branches }.run(
            &self.program.module,
            self.program.is_old,
            entry,
        )?;
        Ok((fuel + spent, result))
    }
}
