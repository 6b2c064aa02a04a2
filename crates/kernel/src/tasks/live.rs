//! Tasks that keep their instance while they wait, and so need no image.
//!
//! A reply that is [delivered directly](crate::queue::mail) comes within the caller's turn, so the caller stays live until
//! that turn ends. A task with many open calls stays live until its batch ends, or else each reply would cost its whole image.
//! Such a task is in the table like any other, and lacks only its image.
//!
//! To restore an image costs fuel. So which tasks are live follows from the log alone, and none is between two batches.

use crank_sandbox::{Image, Paused};
use smallvec::SmallVec;

use crate::api::id::{InVat, TaskId};
use crate::checkpoint::chain::{Chain, Link};
use crate::collections::encoding::Word;
use crate::tasks::Tasks;
use crate::tasks::task::Task;

/// An instance reserves gigabytes of addresses.
const LIVE_MAX: usize = 8;
/// How many of them may outlast their turn, and how many open calls that takes.
const FANNED_OUT_MAX: usize = 4;
const FAN_OUT_CALLS: usize = 16;

#[derive(Default)]
pub(crate) struct LiveTasks(SmallVec<[Live; LIVE_MAX]>);

struct Live {
    task: InVat<TaskId>,
    instance: Paused,
    outlasts_turn: bool,
}

impl LiveTasks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps the instance of a task that begins to wait, if that is likely to pay. Otherwise gives its image.
    #[inline]
    pub fn keep(
        &mut self,
        task: &Task,
        paused: Paused,
        turn_goes_on: bool,
        chain: &mut Chain,
    ) -> Option<Image> {
        chain.add(Link::Task, &());
        let outlasts_turn = task.calls.len() >= FAN_OUT_CALLS
            && self.0.iter().filter(|it| it.outlasts_turn).count() < FANNED_OUT_MAX;
        if paused.is_live() && (turn_goes_on || outlasts_turn) && self.0.len() < LIVE_MAX {
            self.0.push(Live { task: task.name(), instance: paused, outlasts_turn });
            return None;
        }
        Some(image_of(paused, chain))
    }

    /// The instance of a task that is about to go on, if it is live.
    #[inline]
    pub fn take(&mut self, task: InVat<TaskId>) -> Option<Paused> {
        let place = self.0.iter().rposition(|it| it.task == task)?;
        Some(self.0.remove(place).instance)
    }

    #[inline]
    pub fn end_turn(&mut self, tasks: &mut Tasks, chain: &mut Chain) {
        while let Some(place) = self.0.iter().rposition(|it| !it.outlasts_turn) {
            self.0.remove(place).save(tasks, chain);
        }
    }

    pub fn end_batch(&mut self, tasks: &mut Tasks, chain: &mut Chain) {
        self.0.drain(..).for_each(|live| live.save(tasks, chain));
    }
}

impl Live {
    /// A task may have failed meanwhile without running, and then needs none.
    fn save(self, tasks: &mut Tasks, chain: &mut Chain) {
        if tasks.get(&self.task).is_some_and(|task| task.is_live()) {
            tasks.give_image(self.task, image_of(self.instance, chain));
        }
    }
}

/// Writes a task's image, whose checksum enters the chain.
pub(crate) fn image_of(paused: Paused, chain: &mut Chain) -> Image {
    let image = paused.into_image();
    chain.add(Link::Image, &Word(image.checksum()));
    image
}
