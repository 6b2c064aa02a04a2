//! Reading several layers as one.

use super::piece::{Contents, Row, Rows};
use super::{CheckpointError, Layer, PieceId, Pieces};
use crate::Damage;

/// The newest record for each key in some layers, in the order of the keys. It holds one piece of each layer,
/// and lends its records from there.
pub(super) struct Merged<'a> {
    pieces: Pieces<'a>,
    /// Newest first.
    cursors: Vec<Cursor<'a>>,
    /// The cursors that have a record left, by its key and then by their place. Layers are few and one is
    /// far the largest, so as a rule one comparison keeps this sorted.
    order: Vec<usize>,
    /// The last key that was passed.
    passed: Vec<u8>,
}

/// A place in one layer.
struct Cursor<'a> {
    layer: &'a Layer,
    /// How many of its pieces have been opened.
    opened: usize,
    rows: Rows,
}

impl<'a> Merged<'a> {
    pub fn new(layers: &'a [Layer], pieces: Pieces<'a>) -> Result<Self, CheckpointError> {
        let cursor = |layer| Cursor { layer, opened: 0, rows: Rows::default() };
        let (mut cursors, mut order) =
            (Vec::from_iter(layers.iter().rev().map(cursor)), Vec::new());
        for (place, cursor) in cursors.iter_mut().enumerate() {
            order.extend(cursor.advance(pieces)?.then_some(place));
        }
        order.sort_by_key(|&place| cursors[place].rows.key());
        Ok(Self { pieces, cursors, order, passed: Vec::new() })
    }

    /// The current record, unless all have been passed.
    pub fn current(&self) -> Option<Row<'_>> {
        Some(self.cursors[*self.order.first()?].rows.row())
    }

    /// Passes the current record, and the older ones that it hides.
    pub fn advance(&mut self) -> Result<(), CheckpointError> {
        self.passed.clear();
        self.passed.extend_from_slice(self.cursors[self.order[0]].rows.key());
        self.advance_first()?;
        while self.current().is_some_and(|(key, _)| key == self.passed) {
            self.advance_first()?;
        }
        Ok(())
    }

    /// Passes a whole piece, if the next records are those of one and it passes a test.
    pub fn take_piece(
        &mut self,
        test: impl Fn(&Contents) -> bool,
    ) -> Result<Option<(PieceId, Contents)>, CheckpointError> {
        let first = self.order.first().map(|&place| &self.cursors[place]);
        let Some(cursor) = first.filter(|it| it.rows.is_at_first()) else { return Ok(None) };
        let (id, contents) = (cursor.layer.pieces[cursor.opened - 1], cursor.rows.contents()?);
        let is_within = |&place: &usize| self.cursors[place].rows.key() <= &contents.last_key[..];
        if self.order.get(1).is_some_and(is_within) || !test(&contents) {
            return Ok(None);
        }
        self.cursors[self.order[0]].rows.skip_rest();
        self.passed.clone_from(&contents.last_key);
        self.advance_first()?;
        Ok(Some((id, contents)))
    }

    fn advance_first(&mut self) -> Result<(), CheckpointError> {
        let Self { pieces, cursors, order, passed } = self;
        let place = order[0];
        if !cursors[place].advance(*pieces)? {
            order.remove(0);
            return Ok(());
        }
        let key = cursors[place].rows.key();
        Damage::unless(&passed[..] < key, "its records are out of order")?;
        let is_before = |&&other: &&usize| (cursors[other].rows.key(), other) < (key, place);
        let before = order[1..].iter().take_while(is_before).count();
        order[..=before].rotate_left(1);
        Ok(())
    }
}

impl Cursor<'_> {
    /// Goes to the next record, and says whether there is one.
    fn advance(&mut self, pieces: Pieces<'_>) -> Result<bool, CheckpointError> {
        while !self.rows.advance()? {
            let Some(&id) = self.layer.pieces.get(self.opened) else {
                self.rows = Rows::default();
                return Ok(false);
            };
            self.rows.open(id, pieces)?;
            self.opened += 1;
        }
        Ok(true)
    }
}
